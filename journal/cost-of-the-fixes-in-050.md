# What the fixes of 0.5.0 cost the main job

Several fixes touch the path on which a transaction is saved: the check of who may sign, the charges of work, the flush of a block, the signer's record, and the watch for a hung disk.
They were timed together, and not one by one.

`scripts/one-machine.sh busy` ran on release 0.4.0 and on 0cccc761 in turn, on an otherwise idle AMD EPYC with 32 cores. That is 150 validators, with one consumer at 2,000 transactions a second.

| Pair | p99 of 0.4.0, ms | p99 after, ms | p50 of 0.4.0, ms | p50 after, ms | A consumer's node on 0.4.0, cores | After, cores |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,175 | 1,159 | 663 | 655 | 0.055 | 0.050 |
| 2 | 1,151 | 1,167 | 651 | 651 | 0.054 | 0.052 |
| 3 | 1,135 | 1,127 | 639 | 631 | 0.047 | 0.045 |

The median p99 rose by 8 ms, which is within the old release's range. Every run saved all 78,000 transactions, and passed the audit.

A freeze, a quick ledger and the full 1,950 nodes were not timed. One fix has a known price: [a module's ledger has half the work](bug-slow-module-bans-slower-validator.md#the-cost).
