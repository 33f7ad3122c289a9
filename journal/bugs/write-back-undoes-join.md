# A supervisor's write-back that was under way undid a join

**Found by.** An independent tester (a model), while testing [the fix for false histories](false-history-undoes-join.md).

**How it showed.** The operator removed `profile.json` and joined while the supervisor, on a slow disk, flushed its write-back. The join succeeded, and half a second later the profile held the false set again.

**Cause.** A join and a write-back both tested for the file and then wrote it, without the profile's lock. The supervisor could also set a fresh join aside as damaged.

**Fix.** Both test and write under the lock, and the supervisor reads the file again there before it sets it aside. A join that found no profile before it waited for the lock replaces whatever was stored meanwhile.

**A second bug.** The mark of a write-back never ended, so an ordinary join months later moved the checkpoint and the seen heights back. The mark is now a time, `restored_at`, and counts for a day.
That is a new threshold. Nothing in the two profiles tells a join that leaves a false history from one with an old file, and only time separates the one that follows a removal.

**Tests.** `TestAWriteThatIsUnderWayDoesNotUndoAJoin` fails without the lock, and `TestAJoinLongAfterAWriteBackMovesNothingBack` without the limit. The supervisor's second reading has no test of its own.

**Cost.** A first join and a write-back wait for the lock.

**Limits.** An operator who joins more than a day after the removal must remove the profile again. So must one whose removal fell within a command's own save, if that ended before the join began.
