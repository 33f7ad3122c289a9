# On a busy node, the sender of a crashing transaction never learned why it was refused

Found by running `TestATransactionThatRunsAwayInItsTrialKillsNoNode` beside 28 busy loops on four cores. Release 0.4.0 tried no transaction.

**How it showed.** In 12 of 24 runs, the command gave up after 10 s: `it did not answer in time`. Half of those runs came before [the second overtime](runaway-undoes-set-up.md), and 7 of them failed, so that was not the cause.

**Cause.** With a tenth of a core, the stack takes seconds to overflow. A client hangs up on a node that is silent for over a second, and sends again. The node remembered only verdicts from an overtime, so each try began another trial.

**Fix.** The node also remembers the latest transaction that crashed its child at once, and refuses it again without a trial.

**Test.** `TestATransactionThatCrashedItsChildIsRefusedAgainWithoutATrial` fails without the fix. Under the same load, the unchanged test on real processes passes 24 of 24 runs.

**Cost.** If only a passing state made the transaction crash, its sender must sign another.
