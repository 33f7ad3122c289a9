# A forced takeover from an export at height 0 compared no heights

**Found by.** An independent tester (a model), by reading, while testing [the fix for older exports](grandparent-export-pays-twice.md). It was not run on real processes.

**How it showed.** With its own export from before a ledger's first block, `approve --force --state` accepted a launch that claimed any handover height. If the provider had since read a block, an honest launch recorded no height at all.
Either way readers would call undone payments `succeeded`.

**Cause.** The file of an earlier release has no height, and a height of 0 was written in the same way.

**Fix.** Such an export now says that it is from before the first block, so `approve` compares the heights. `launch` and `approve` refuse it once the provider has read a block. No earlier release could export at height 0.

**Test.** `TestAnExportFromBeforeTheFirstBlockBindsASuccessorToThatHeight` failed before the fix.

**Cost.** If the provider has read a block, a successor needs an export of some block.

**Limits.** A file that really has no height is still compared by its state alone.
