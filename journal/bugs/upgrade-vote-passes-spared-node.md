# The guard of an upgrade vote passed a node that a restart had spared

Found by an independent tester (a model), who was attacking [the sparing of nodes](canary-restart-spreads-at-crash.md). It was a regression of that fix, and was never released.

**How it showed.** Two ledgers ran a builder's program. Operators tried its version 2 with `validator restart --ledger trial`, and then voted the other ledger up. No vote was refused,
and that ledger crashed at every start, on every host. Also, a hold and a release moved a spared node to the program on trial.

**Cause.** The guard judged the newest installation, which a spared node does not run. A release dropped all that the node had kept, only so as to follow a moved data folder.

**Fix.** The vote names its ledger, and the guard judges what that node keeps as well as the newest installation. A release changes only the data folder.
A node that is held during a restart still takes the new setup: a first try spared it too, and two older tests failed.
`validator status` shows a node that is on its old program, for a host that does not vote.

**Test.** `TestASparedNodeKeepsItsProgramAndIsJudgedByIt` failed without either half.

**When others vote.** A spared node whose ledger others had voted up stayed down until `validator restart`, though the right program was installed. Now a node that ends because its ledger has moved past it says so,
and is spared no longer. No other crash changes its program. `TestASparedNodeThatItsLedgerHasLeftBehindTakesTheInstalledProgram` failed without the fix; a script stands for the old program there. A program that was built with 0.4.0 does not say it.
