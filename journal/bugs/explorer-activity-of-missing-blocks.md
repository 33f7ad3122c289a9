# The explorer said that blocks which it had not read did not mention an account

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** A copied link to a page of activity that the node had since pruned said "in blocks 20 to 19. These blocks do not mention it".

**Cause.** `readActivity` read nothing below the node's first block, and returned that as an empty page. A link to blocks that the node did not have yet gave the same words.

**Fix.** Both are errors now, which say what the node lacks. On a node that has pruned, "Older" leads to that notice, where the list used to end as if the ledger began there. An empty page says that
the account has no activity, since the list leaves out events that only name it. The card "Rewards" also shows a read that failed, where it used to vanish.

**Test.** "a page of activity speaks only of blocks that the node holds", in `web/explorer/test/activity.test.ts`. The card has no test of its own.

**Cost.** None.
