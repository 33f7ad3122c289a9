# A flood failed transfers to a ledger that it spared, at 40 a second

Found by an independent tester (a model), who tried [the reserves for destinations](known-19-transfer-flood-fails-others.md). They were never released.

**How it showed.** 4,000 accounts sent 12,800 transfers a second to ids 2 to 33 in turn. Bob alone sent to the provider. 50 of his 800 failed at 40 a second, and 455 of 2,000 at 100 a second.

**Cause.** His transfers counted twice against the reserve of 240, as his and as their destination's. Each held its place for the 11 blocks in which a full queue drains. That left him about 11 a second.

**Fix** (rules 4, `app/exit.go`). The larger of the two loads counts, and a consumer's reserve is as large as its room: 963 places for each of 34 ids. That is an equal part of the queue, and so of the
3,072 transfers that leave in a block: about 90. The provider's queue empties in each block, so its reserve stays at 8,192.

**What no rule can do.** A crowd can send to each of the other ids just what Bob sends to his. Once all together exceed what the exit carries, some must fail, and the ledger cannot tell which destination is the honest one.
So no rule assures a destination of much more than an equal part of the ids that it treats alike. An exact list of running ledgers would make the parts larger, but consumers do not have one.

**Test.** `TestADestinationThatAFloodSparesKeepsAnEqualPartOfTheQueue` failed without the fix. On real programs none of 800 now fails at 40 a second. At 100 a second, which is over the part, 212 of 2,000 still failed.

**Cost.** A consumer's exit can hold up to 65,536 transfers in place of 40,960. By arithmetic, one behind the worst flood waits up to 21 blocks in place of 13.
