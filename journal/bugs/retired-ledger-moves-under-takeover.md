# A retired ledger made one more block when its validators restarted

**Found by.** An independent tester (a model), in the area `crosschain`.

**How it showed.** A ledger was retired while halted, and a successor launched from block 18. The validators restarted, the ledger made block 19, and `approve` refused the honest successor.

**Cause.** The supervisor knew of the retirement only in memory, so after a restart its relay brought a packet before it had read the provider. The nodes took the packet as a hand-over, as they would from anyone.

**Fix.** The supervisor keeps the provider's record in `retired/ID.json`, and reads it before it starts the node or the relay. A node that knows of the retirement signs nothing, so no packet can move it.
That also keeps validators who return late from finalizing a prepared block after a successor's export.

The suggestion to accept a lower height when the root is the same was not taken: a reader whose cursor is past the handover would be told that its blocks were undone.

**Tests.** `TestNoPacketMovesALedgerThatIsKnownToBeRetired`, `TestARetiredLedgersNodeSignsNothingAndAnswersAlone` and `TestARetiredLedgerStaysReadableAndStillAcrossRestarts`.

**Cost.** A block that a quorum had prepared, but not committed, by the retirement never becomes final. It was not saved. A node of an earlier release ignores the order, and only its relay is held back.
