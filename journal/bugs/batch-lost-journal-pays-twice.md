# A batch whose `journal` file was gone hid its payments from the next batch

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** A paid batch lost its `journal`, and kept `sent` and `group`. The same file with one more row then paid every row again.

**Cause.** `CheckOverlap` took a folder without a journal for a batch that had not begun, though `sent` proves that it had.

**Fix.** A folder counts if it has either file. A missing journal reads as an empty one, which `sent` shows to be [damaged](damaged-label-hides-batch.md).

**Test.** `TestALostJournalHidesNoPayment`, for a batch that waits for the other and for one that only peeks.

**Cost.** None.

## Both files gone

A folder that had lost `journal` and `sent` looked like that of a batch that had never sent anything, and its rows were paid again. Its `group` file now begins with `sent` before any node sees a transaction, and
[gives the journal's size](batch-cut-copy-pays-twice.md) too. So any one of the three files shows that the batch has sent. The label is written under the group's turn, or a waiting run could put back the old one.
A batch of an earlier release gets the mark when it next runs.

**Test.** `TestABatchThatHasOnlyItsLabelLeftPaysNothingAgain`. **Cost.** One more flush for each batch.

## Why the loss of the whole folder has no fix

A home without the folder, or one restored from before the run, has the same bytes as a home that never ran the file, and that home must pay. Only the ledger could tell the two apart, and it cannot be relied on to:

| Way | Why not |
| --- | --- |
| Sign the same transactions again | A ledger remembers an id only until it expires. A row must be payable later than that, so it needs a new id |
| Search the sender's history | Nodes prune blocks. A batch would then either be refused on every pruned ledger, or pay twice there |
| Keep each paid row in the ledger's state | That is another kind of transaction, with state that grows for ever, and no ledger of today's releases has it |
| Keep another copy in the home | It is lost with the home, or restored with it |

That judgement was wrong, since by default no node prunes. [The ledger is now searched](restored-home-pays-batch-twice.md).
