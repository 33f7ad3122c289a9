# Two runs of one file with different flags both paid it

Found by reading, by an independent tester (a model) who was attacking the fixes to the clients.

**How it showed.** On the real programs, one file was started twice at once, with two memos, while the ledger was paused. In two tries of four both runs sent, and the row was paid twice.
A moment later, the second run is refused. By reading, the run that ends first also removed the marker that guards the other's rows against an edit.

**Cause.** A run read the marker of its file's path and then wrote it, under the lock of its group. Another ledger, asset, sender or memo is another group.

**Fix.** A run holds a lock on each of its markers until it ends, and one that finds a marker held is refused. Waiting would be wrong: once the first run had finished, the second would pay every row again.
Runs of one group still wait for their turn, which they take before the markers and give up after them.

**Test.** `TestOfRunsOfOneFileThatStartTogetherOnlyOneSends` failed three times of three without the fix.

**Cost.** An empty file in `batches/` for each path. A program before 0.3.0 takes no such lock.
