# `--forget` passed its guard while the reader's node was running its log

Found by an independent tester (a model).

**How it showed.** A lone validator's provider was put back to a backup, from before a transfer that quill had taken. The operator started the validator and ran `moved --forget provider` until it gave a verdict.
That was a yes, without `--force`, and 500 units then existed on both ledgers.

**Cause.** The command took quill's `provider_height` from any status. A node that has just started gives that of the block which it has run so far.

**Fix.** A status now also gives the newest block in the node's log. A ledger cannot be asked while one of its nodes holds a block that none has run. `abandon` uses the same check.
`caught_up` would not do, since a halted consumer may never be.

**What it cannot see.** A node of 0.4.0 does not say what its log holds. And the blocks of a consumer's node that is down are unknown, if another node of that ledger answers from further back.
We do not go by what that one's peers claim, because after a restore of all data they claim blocks that are gone, and only `--force` would be left.

**Test.** `TestALedgerThatWaitsSaysHowFarItHasReadOnceItHasRunItsLog`.

**Cost.** One field in `GetStatus`.
