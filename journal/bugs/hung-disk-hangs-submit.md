# A node whose disk hangs never answers Submit

**Found by.** An independent tester (a model), in the [fix that keeps accepted transactions](restart-forgets-accepted.md). No release had it.

**How it showed.** One validator's disk was frozen with `fsfreeze`. Five calls of five to its `Submit` timed out, even once it knew that it was behind and should have refused as `catching_up`.

**Cause.** Every answer waited for the lock on the file of accepted transactions, which the hung write held.

**Fix.** The ids that the file may hold have a lock of their own, which no write holds. A refusal of any other id needs no record, and waits for nothing. Nor does the answer for a saved transaction.
An acceptance waits for its record for a second at most. One goroutine at a time writes, and if answers went ahead of it, it then writes the file afresh from the pool.
That second is a new timer. The wait had no bound before.

| Option | What stands against it |
| --- | --- |
| Only let refusals pass | The node accepts until it notices that it is behind, and those calls would still hang |
| Never wait for the write | A kill just after the answer would forget the transaction on a sound disk too |
| Bound every wait | A start could recall, and get saved, what the node has refused |

**Tests.** `TestAHungDiskHoldsUpOnlyARefusalThatAStartWouldUndo`, which deadlocks without the fix. With it, the tester's script got an answer to all five calls on real processes.

**Cost.** A goroutine and a timer for each batch with an accepted transaction, which was not measured.

**Limits.** A node that is killed while its disk hangs forgets what it accepted meanwhile.
A batch still waits for the disk if it has a transaction that the node once accepted and now refuses, such as one that has expired. So does any refusal if the file could not be read at the start, until it has been written afresh.
