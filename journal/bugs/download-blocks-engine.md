# A download to a busy disk blocked the engine for 28 s

**Found by.** A developer (a model), [while measuring large states](../paged-nodes.md#a-pause-threw-the-download-away).

**Cause.** The engine wrote each chunk's pages, and flushed them all at the end, on its own goroutine.

**Fix.** `catchup/gather.go` hands a large state's chunks to a job, one batch at a time. Meanwhile the restore cannot end, and no peer counts as slow.
The job may finish after blocks have overtaken the download, so the old state is deleted in a step of its own, once the engine takes the new one. A small state is still stored on the engine's goroutine.

**Test.** `TestALargeStateIsStoredBesideTheEngineHoweverLongTheDiskTakes`, in which each batch takes 28 s. The run on a busy disk was not repeated.

**Cost.** It [slowed downloads](download-yields-to-blocks.md), until that was mended.
