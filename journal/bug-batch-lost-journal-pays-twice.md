# A batch whose `journal` file was gone hid its payments from the next batch

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** A paid batch lost its `journal`, and kept `sent` and `group`. The same file with one more row then paid every row again.

**Cause.** `CheckOverlap` took a folder without a journal for a batch that had not begun, though `sent` proves that it had.

**Fix.** A folder counts if it has either file. A missing journal reads as an empty one, which `sent` shows to be [damaged](bug-damaged-label-hides-batch.md).

**Test.** `TestALostJournalHidesNoPayment`, for a batch that waits for the other and for one that only peeks.

**Cost.** None.

**What remains.** A folder that has lost both files looks like that of a batch that never sent anything, as does a home that has lost the folder.
