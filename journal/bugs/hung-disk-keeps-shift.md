# A host whose disk hung kept its shift

Found by an independent tester (a model), on real processes.

**How it showed.** The ledger needed a validator's vote, and the flushes of its first host stopped returning. No block came for as long as they hung, and the status said only `stalled`. A clock that was a minute off did the same.

**Cause.** Flushes run beside the engine, whose beats went on saying that all was well.

**Fix.** A host [reaches nobody](../shifts-by-reach.md) while a write or flush in its data folder has been under way for 2 s, or while its clock breaks voting. The status says `THE DISK HANGS`.

**Other options.** Timing the engine's jobs would have taken a heavy block, or a slow signer, for a hung disk.

**Test.** `TestAFolderHangsWhileItsOldestCallIsLongUnderWay` and `TestAStandbyTakesOverFromANeededPrimaryWhoseClockIsWrong`. Only the tester's script, which holds flushes back with strace, covers the whole way from disk to signer.

**Cost and limits.** Two short locks for each write and flush. One flush of over 2 s moves the shift, even if it then returns.
