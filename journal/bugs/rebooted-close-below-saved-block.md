# Rolled-back validators closed a ledger below a saved payment

Found by an independent tester (a model).

**How it showed.** Two of four disks were rolled back with a reboot, a third validator lagged, and the fourth was down. The ledger rightly waited, and was retired. The three then closed it at block 7, though block 15 had saved a payment.

**Cause.** Retirement ended [rule R10](../rebooted-validators.md), on the grounds that a retired ledger takes no more votes. But a closing is a statement about past votes.

**Fix.** R10 holds on a retired ledger, and the status names the wait. It ends without witnesses only once the node has reached the recorded end, or if its record already holds a closing, after which it cannot have voted.

**Test.** `TestRebootedValidatorsCloseNoLedgerWhileAnAbsentOneMayHoldLaterBlocks`. On real processes, a renamed boot mark stood in for the reboot.

**Cost.** If most machines reboot before they have closed, and one validator stays down, the end waits for it, for `validator moved`, or for a vote.
