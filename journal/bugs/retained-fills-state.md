# An idle ledger stayed full after a burst of transfers had been delivered

**Found by.** An independent tester (a model), on real processes. No release had it.

**How it showed.** A ledger with a limit of 1 MiB was 64% full, and sent 2,800 transfers. All were delivered and confirmed. Its state then stayed at 104%, and a payment to a new account failed with `state_full`. So it did on a successor.

**Cause.** A consumer [retains confirmed transfers](lost-passage-leaves-books-short.md) until a later packet proves the provider's count again. A relay adds no such proof while no transfer moves, and the copies counted in the state's size.

**Fix.** They no longer count, in a block or when a successor's first state is measured. A ledger that has sent no transfer has none, so its blocks are as before.

| Option, by reasoning only | Why not |
| --- | --- |
| Ask relays for one more proof | The copies would go a block later, so an idle origin would no longer survive several lost blocks. The fix would also depend on the relay |

**Test.** `TestRetainedTransfersTakeNoRoomFromUsers` failed with `state_full` before the fix. The tester's script now holds on real processes.

**Cost.** One comparison of a key's prefix for each write that changes the size, which was not timed. A state can be larger than its reported size by those copies: about 0.5 MB for the 3,072 that one packet confirms.
