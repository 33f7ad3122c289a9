# Routine key rotations stranded a retired ledger

**Found by.** An independent tester (a model), in the area `stake`.

**How it showed.** Three of four validators rotated their keys after a retirement. Nobody left and no stake moved, but an unbonding period later the ledger could not be exported. After a restart its nodes answered no query.

**Cause.** Signers are matched with the checkpoint by key, so a rotation counts as a replacement. The rest is [known-06](known-06-retired-receipts-stop-verifying.md), and for the queries
[retired-ledger-unreadable](retired-ledger-unreadable.md).

**Fix.** The provider's [tip](../the-end-of-a-ledger.md) does not depend on anyone's key, and a retired ledger's node answers without a quorum.

**Test.** `TestARetiredLedgerVerifiesAfterAllItsSignersHaveBeenPaid`, in which no key of the last set remains in the checkpoint.

**Cost.** None beyond that of the tip.
