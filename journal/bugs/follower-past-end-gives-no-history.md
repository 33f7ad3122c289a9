# A follower that held blocks which a vote gave up gave no history

Found by an independent tester (a model).

**How it showed.** A vote ended quill below the newest block of the only follower with an index. `history` then failed for good, though that node held every block up to the end.

**Cause.** A history is checked against the node's newest balance, undone or not, and the client itself stops at the end. But a node that knows its state to be undone refused every query, that one too.

**Fix.** A query can say that its caller has a use for an undone answer, and only the history's check does. The other option was to rebuild the state up to the end, which needs a snapshot from before it.

**Test.** `TestANodeThatKnowsItsStateToBeUndoneStillGivesTheHistoryThatIsKept`.

On real processes the follower then gave every line up to the end, 102 of 102 and 59 of 59. Undone blocks named both accounts, so each history ended with the error that says so, as it must by `TestAHistoryEndsAtTheFirstEntryThatATakeoverHasUndone`.
The tester's checker takes any error for a failure, and so still reports one.

**Cost.** One field in `Query`.
