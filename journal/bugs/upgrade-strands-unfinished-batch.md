# A batch that the last release had begun could not be finished

**Found by.** An independent tester (a model), whose area was breaking the clients' fixes.

**How it showed.** The last release paid January's file and was killed in February's. Both had carol's usual 50 and no memo. The new release refused February, and advised
another `--memo`. Following that from a copy of the file gave bob 28,192 of 20,000.

**Cause.** The new check for repeated rows was applied to a batch that had begun without it. Its advice suited only a batch that had paid nothing.

**Fix.** A batch that has a journal and no `group` file gets the mark `unchecked`. It passes over the payments of other such batches that expire before its own first
transaction does, since the release that began it allowed those. Later payments still count: they may come from a file that was meant to finish this one. A partly paid batch that is refused
now says not to change its memo, and how to pay the rest.

The first idea, to leave such a batch without a `group` file, was dropped before it ran: two of them would each hold its own journal and wait for the other's.

**Test.** `TestABatchThatAnEarlierReleaseBeganIsFinished`.

**Cost.** If the last release had begun to pay an edited file twice, this one finishes that, as the last would have. Expiries stand in for the order of signing, which is exact only to the 2 minutes
by which lifetimes can differ.
