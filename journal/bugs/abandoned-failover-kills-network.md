# A failover that was given up stopped the provider for good

**Superseded:** [a standby](../shifts.md) has replaced failover by rotation. Without the published key, `rotate-key` now refuses unless it is forced.

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** A validator that the provider needed lost its host. The operator began the manual's failover, `rotate-key` hung, and they restored the backup instead, as the manual says next. The provider resumed, saved the rotation that was still waiting, and stopped again: the new key had gone with the failover's home.

**Cause.** The manual said that a failover works only while every ledger makes blocks without the validator. Nothing checked it.

**Fix.** If the home lacks the published key, `rotate-key` first waits for a new block on every running ledger, and otherwise refuses before it makes a key. Consumers count too: one that is stopped would later need the old key and then the new.

A test of power, such as "holds over a third", was not chosen. It misses a validator that is needed because another is down.

**Cost.** A halted or dead consumer also brings the refusal, though it may not need this validator. `--force` is for that, and for a key of which no copy exists.

**Test.** `TestALostKeyIsNotReplacedWhileALedgerWaitsForIt`.
