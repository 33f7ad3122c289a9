# A validator without a seat never got over a lost disk

Found by an independent tester (a model), who was testing the fixes for starting and returning. A regression, from [rule R4](../lost-disks.md).

**How it showed.** A standby's disk was replaced, and it followed 200 blocks. When it took a seat, alone or with one of four down, the ledger stopped.

**Cause.** R4 ends at a block whose height was cleared, and only a node with a seat asked whether a height was.

**Fix.** A node under R4 asks without a seat too. It does so only after a block that is newer than its start, since the set of an old block may have wiped its own disks.

**Test.** `TestAValidatorWithoutASeatGetsOverALostDisk` fails without the fix. It also shows that half of the power does not end R4.

**Cost.** One pass over the set at each status and height, while R4 lasts. A standby that is seated within a few blocks of its loss, or that reaches no quorum, is still under R4 when it takes its seat.
The first fix [missed a standby that always trails](far-standby-never-recovers.md).
