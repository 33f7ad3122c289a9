# The wait after a reboot named a command that a host with a remote signer refuses

An independent tester (a model) found it.

**How it showed.** The status said that `validator moved` ends the wait. With a remote signer that command fails and points to `signer moved`, which fails until the signer is stopped.

**Cause.** The text is written by the engine, which does not know where its signer runs, and it covered only a local one.

**Fix.** The status and the manual give the steps for a remote signer too.

**Test.** `TestRebootedValidatorsCloseNoLedgerWhileAnAbsentOneMayHoldLaterBlocks` in `engine` checks the text.

**Cost.** A longer message.
