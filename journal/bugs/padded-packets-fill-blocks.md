# Anyone could pad every block with old updates, for free

Found by an independent tester (a model), in the area of cross-chain validation.

**How it showed.** A client with no key delivered each new provider header with the whole log of 1,804 updates. An idle block grew from 726 bytes to 97,097, which is 8 GB a day.

**Cause.** A packet may repeat entries, since relays race. The node pooled it as it came, and the block kept it so. Deliveries pay no fee.

**The same mistake, not in the report.** The proof of transfers may hold any genuine part of the sender's state, up to 504 KiB, and the pool even preferred the longer of two proofs. Cutting the log alone would have left the
attack at full strength.

**Fix.** Once a delivery has been tried, and before it is pooled, `Machine.Trim` cuts the entries that the ledger has read. `state.Narrow` prunes the proof to what the ledger reads of it, which gives the very bytes
that an honest prover would have sent. Both ends use it, and the rules do not change.

| Option | Why not |
| --- | --- |
| Refuse a packet with repeats | Honest relays race, and under load most of their proofs begin a block early |
| Trim inside the block, under rules 4 | It would also bind a faulty leader, but every validator would hash each proof again on the block's path, and the pruning would become part of consensus |

So a faulty leader can still pad the blocks that it leads itself, by at most 2 MiB each.

**Tests.** `TestABlockHoldsOnlyWhatIsNewInAPacket` in `internal/engine`, and `TestANarrowedProofIsTheOneThatItsReadsWouldHaveRecorded` in `internal/storage/state`.

**Cost.** The node that is handed a packet opens its proof once more.
