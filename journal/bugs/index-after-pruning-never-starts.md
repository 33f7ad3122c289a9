# `--index` on a follower that had once pruned never indexed

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** A follower ran with `--keep-blocks`, and then with `--index`. `harbor history` said "has indexed 0 of 3008 blocks so far" for good, though a peer had every block.

**Cause.** The index waits for absent blocks to be fetched, and nothing below the mark of an earlier pruning is fetched.

**Fix.** A node with an index removes that mark as it opens its store, which is the manual's own step for getting blocks back. Other nodes keep it, since fetching a whole history is not what `keep_blocks = 0` alone asks for.

**Test.** `TestAnIndexWantsTheBlocksThatItsFolderOncePruned` in `internal/node`.

**Cost.** None.
