# The audit let later evidence put off a penalty for downtime

**Found by.** A model, which compared each loosening of the audit since release 0.4.0 with the rule that it was for.

**How it showed.** Under version 6, the provider weighs a banned validator's downtime once the ban's last sweep has ended, and later evidence puts nothing off. The audit waited while any sweep of the ban was open.
So as long as more evidence kept coming, it passed a provider that never weighed the downtime.

**Fix.** The audit notes which sweep was the last when the report came. It demands the penalty once that sweep's deadline has passed, or the next sweep has begun.

**Test.** `TestLaterEvidenceDoesNotPutOffTheDemandForAPenaltyForDowntime` got no error before.

**What remains.** A sweep's end leaves no event, so the provider may be five blocks late unseen, or more with many holders.

The other loosenings were compared too, and left. The check of consent had [been tightened already](../auditing-tries-at-a-proposal.md), and what it still allows cannot be told from a block.
The check of settings follows the new rule exactly.
