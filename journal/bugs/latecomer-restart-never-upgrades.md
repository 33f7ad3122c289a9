# A late validator's upgrade failed once a quick ledger or a module had launched

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** Three of four validators upgraded from 0.3.0, and launched a quick ledger. The fourth's `validator restart` waited two minutes and failed. Its supervisor stayed old, with no node of that ledger.

**Cause.** The command replaced the supervisor only after all nodes were at work. The old supervisor could not read the launch, so it waited for a node that it would never start.

**Fix.** If the supervisor is of another release than the command, and its provider's node is down, everything restarts at once. That names no release, so it serves later upgrades too. The checks before a restart still run.

**Test.** `TestOnlyASupervisorThatTheProviderMayHaveLeftBehindIsReplacedFirst` covers the choice. The tester's script passes from 0.3.0 and from 0.4.0, once it accepts rules above 5.

**Cost.** Such a restart does not try one node first.
