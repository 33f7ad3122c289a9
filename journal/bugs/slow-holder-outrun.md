# A quick node without a final block outran a slow one with it

**Found by.** A model that traced one failure, on overloaded cores, of `TestAReaderPassesATakeoverWithoutAHeightAfterTheLastBlockOfAnyNode`. Load did not repeat it in 16 runs, and its output was not kept. That this bug was its cause is therefore read, not shown.

**How it showed.** With one node that lags and one that takes 2.2 s for a page, the Go client ended with "no node of quill has block 2, though it is final". No event was lost or wrong.

**Cause.** A call goes to a second node after 1.2 s of silence, and ends at the first answer. An empty page counted as one, and came 0.6 s later. So every try dropped the answer of the node that had the block.

**Fix.** Before it gives up, the client asks once more, and takes an empty page for that node's failure, as the TypeScript client does. Events, histories and the search for a transaction all read final blocks this way.

**Test.** `TestAFinalBlockIsReadFromASlowNodeThoughAQuickOneLacksIt` failed 10 of 10 runs without the fix.

**Cost.** If no node has the block, the same error comes later: by 0.6 s a node, up to the client's patience.
