# A batch whose rows were all refused counted as partly paid

**Found by.** Known: the README listed it without a test.

**How it showed.** A file was run on a ledger that has no `pay`. Nodes refused every row. With another `--ledger` the file was then refused as partly paid, for good.

**Cause.** A refusal proves nothing, so the rows stayed open and the path's note stayed. Running the file as it was proved them expired, but then signed new ones, which stayed open in turn.

**Fix.** A run that finds another batch's note reads that batch's journal. If no row is paid, it proves the fate of the open ones, notes that there, and goes on if none was saved. Before they expire it gives the time to
try again, and does not send them. A batch that is running, damaged, missing or of another network counts as partly paid, as before.

Dropping the note at a refusal was not an option: a node that refuses a transaction may still pass it on.

**Test.** `TestAFileWhoseRowsWereAllRefusedMayChangeOnceTheyHaveExpired`.

**Cost.** The corrected command works only once the refused transactions have expired, which is a minute by default, and their ledger can prove that.
