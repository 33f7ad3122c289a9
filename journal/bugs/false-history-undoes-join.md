# A running node on a false history undid the join that was to bring it back

**Found by.** An independent tester (a model), in the area of consensus, by reading. It was then shown on real processes.

**How it showed.** A follower was on a fork that an old key had signed. Its operator moved `profile.json` aside and joined with a true file, while the node ran. Within seconds the profile held the fork's set again, so the next start would have objected to nothing. `validator run` did the same.

**Cause.** Both renew the profile on their own node's word, and the higher checkpoint wins. Only a node's start compared its blocks with the checkpoint.

**Fix.** A renewal makes that comparison too, under the profile's lock. If the node's block names another set, it stores nothing and warns.

**Test.** `TestANodeOnAnotherHistoryDoesNotUndoAJoin` failed before the follower's fix. The supervisor's failure was seen with the two histories only.

**Cost.** One header is read at each renewal. A checkpoint whose height and set were both damaged is no longer overwritten by luck; the warning gives the cure.

**The node stops.** At first it only warned, and served the false history until it was restarted. Now it stops at that renewal, with the message that a start would give. The same test failed without this.
A follower then saved, as it exited, the checkpoint with which it had started, so that test failed now and then. It now saves before its node starts.
The node may end before its answer reaches the supervisor, so no answer now counts as an objection. The price is that a join with a false file stops a sound provider's node within ten minutes, and not only at its next start.

**Limit.** A node that lacks the checkpoint's header cannot compare, as at a start.

## Other commands, and the write-back

A command that began before the join still stored what it had learnt. A supervisor also wrote back the profile that had been moved aside, and the join then kept that higher checkpoint.

**Fix.** A join that begins a profile afresh gives it a random `origin`. A client stores nothing in a profile of another origin than the one that it began from, and `events --follow` and `relay` connect anew.
A profile that was written back is marked, and a join [within a day](write-back-undoes-join.md) replaces it, as it would have without the supervisor.

Comparing checkpoints was rejected: the true one may lie above the one that the command began from, and below the one that it has reached.

**Tests.** `TestACommandThatBeganBeforeAJoinDoesNotUndoIt` and `TestAProfileThatWasWrittenBackDoesNotUndoAJoin` fail without the fix.

**Cost.** Two fields in `profile.json`. Release 0.2.0 drops them as it saves, so its commands can still undo a join. The first join after a write-back forgets the home's `proven_blocks`.
