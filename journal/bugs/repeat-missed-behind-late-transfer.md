# A repeat was paid again, behind a transfer that got through only at the second try

**Found by.** An independent tester (a model), by reading. It was then shown in one process, and has not been run on real ones.

**How it showed.** The provider's lost block returned quill's transfer 1, whose currency was not allowed on tessel, and passed on transfer 2, of 500. After `abandon --force` the issuer allowed tessel, and the provider took both again. Bob got 1,000.

**Cause.** Tessel looked for [a repeat](routed-transfer-arrives-twice.md) only up to the number of the origin's last arrival. Transfer 1 had just lowered that.

**Fix.** When that number falls, a consumer keeps the highest that it has had, and looks up to there.

| Option, by reasoning only | Why not |
| --- | --- |
| Never lower the number | If the origin has given up blocks too, its new transfers would read `delivered` while on their way |
| Go by the fingerprint alone | Once the record has wrapped round, one transfer in 2^32 would be dropped, with no fault at all |

**Test.** `TestARepeatIsDroppedBehindATransferThatOnlyNowGetsThrough` failed before the fix.

**Cost.** Up to three more reads for each transfer between consumers, which were not timed. [An equal transfer](equal-transfer-taken-for-repeat.md) is now taken for a repeat even after a different one has arrived.
