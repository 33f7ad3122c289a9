# An upgraded validator approved a launch whose program it then refused to start

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** Amid the upgrade from 0.3.0, a builder handed out a program of that release. Upgraded validators called the launch ready and approved it, and the ledger made no block.

**Cause.** The check before an approval compared the application and the rules. A node's start also compares the signer.

**Fix.** The check compares the signer too.

**Test.** `TestAHostIsJudgedByTheProgramThatItWouldRun` failed without the fix. The tester's script and its control pass.

**Cost.** None.
