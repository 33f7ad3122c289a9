# A running node on a false history undid the join that was to bring it back

**Found by.** An independent tester (a model), in the area of consensus, by reading. It was then shown on real processes.

**How it showed.** A follower was on a fork that an old key had signed. Its operator moved `profile.json` aside and joined with a true file, while the node ran. Within seconds the profile held the fork's set again, so the next start would have objected to nothing. `validator run` did the same.

**Cause.** Both renew the profile on their own node's word, and the higher checkpoint wins. Only a node's start compared its blocks with the checkpoint.

**Fix.** A renewal makes that comparison too, under the profile's lock. If the node's block names another set, it stores nothing and warns.

**Test.** `TestANodeOnAnotherHistoryDoesNotUndoAJoin` failed before the follower's fix. The supervisor's failure was seen with the two histories only.

**Cost.** One header is read at each renewal. A checkpoint whose height and set were both damaged is no longer overwritten by luck; the warning gives the cure.

**Limits.** The node runs on until it is restarted. One that lacks the checkpoint's header cannot compare, as at a start. Any other command that was started before the join still stores what it had learnt, and a supervisor may write back a profile that was moved aside. So stop everything in the home first.

**Still open.** `TestACommandThatBeganBeforeAJoinDoesNotUndoIt` is expected to fail. A command would have to notice that the stored profile is no longer the one that it began from. That was not tried.
