# A batch called a void row paid on the word of one cut-off node

**Found by.** An independent tester (a model).

**How it showed.** A row's block survived only on a validator that was down, and the others abandoned it. That node came back with its API in reach, but cut off from its peers.
Run again, the batch said `succeeded` whenever it asked that node first, though the payee held nothing.

**Cause.** [The earlier fix](batch-calls-void-row-paid.md) took any certified block at the row's height for the one that stands. An abandoned block keeps its certificate. The check of a kept search trusted a header in the same way.

**Fix.** Both now need the block's hash to be named by its child. The newest block of a halted or retired ledger has none, so there the ledger's proven standing names it.
If another hash is named, the block is read once more, since the node that showed this is now asked first. If nothing names it, the rows are `unchecked`. A search whose last block is not the one named is made again.

**Test.** `TestARowIsNotPaidOnTheWordOfANodeThatKeptAnAbandonedBlock` and `TestASearchDoesNotGoOnFromAnAbandonedHeaderThatANodeKept` failed before.
`TestTheLastBlockOfALedgerThatHasStoppedOrEndedStandsWithoutAChild` guards the ledgers that make no more blocks.

**Cost.** One more header for each block that holds a row, and for each search that goes on. If that block is the newest of a ledger without a quorum, its rows are `unchecked` until the ledger goes on.

## What is still open

If the block's child was given up too, which takes `--forget`, a cut-off node that holds both still confirms the row. `TestAnAbandonedChildDoesNotVouchForItsParent` is the expected failure.

We weighed two cures, and built neither. Following the hashes up to a proven standing reads every header since the batch. Reading only from a node that proves its standing fails every finished batch while a ledger lacks its quorum.

A takeover that records no hash of the last block also leaves that one block to a node's word. This is known from reading the code.
