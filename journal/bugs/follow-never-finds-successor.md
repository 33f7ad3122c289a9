# With two provider nodes frozen, a follower never found the successor

**Found by.** An independent tester (a model), in the area `clients`.

**How it showed.** Up to 8 of 48 readers printed nothing for 200 s after a takeover.

**Cause.** The look-up had time for two nodes, every try started at the same one, and its error was dropped.

**Fix.** A call that ends unanswered moves the starting node past those that it asked. A caller with a short deadline asks one node, then two more, then four at a time. Others
still add one at a time, since their answers may be megabytes. The reader gives the provider the full patience, and reports each failure to `EventFilter.Waiting`.

**Test.** `TestAFollowerFindsTheSuccessorPastFrozenProviderNodes` and `TestACallThatEndsUnansweredLeavesOtherNodesToTheNext`. Both fix the starting node, where the script leaves it to chance.

**Cost.** A few more requests while nodes are silent.
