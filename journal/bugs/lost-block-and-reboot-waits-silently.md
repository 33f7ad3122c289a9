# After a reboot of all machines, `abandon` did not restart a ledger

Found by an independent tester (a model).

**How it showed.** A block was lost everywhere, one signer had passed it, and all four machines rebooted. All four ran `abandon`, and the ledger stayed stopped. The status did not say why. Release 0.4.0 went on.

**Cause.** [Rule R10](../rebooted-validators.md) waits until all have answered from no later height. The signer that had passed the block answered from a height that nobody could reach. The status named only those who were silent.

**Fix.** A validator that has abandoned its present height also counts answers from the next, since its operator has said that nobody holds the block between. The status names those who have answered from further on, unless it can name the lost block, which our first version hid.
We did not let `abandon` end R10 altogether, because an absent validator may still hold several later blocks.

**Test.** `TestRebootedValidatorsAbandonABlockThatOneSignerHasPassed`. On real processes, a renamed boot mark stood in for the reboot.

**Cost.** None.
