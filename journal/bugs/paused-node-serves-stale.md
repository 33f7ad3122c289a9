# A node that woke without its links answered for 15 s

It was known from earlier reading or from comparing the promises with the code, and an independent tester (a model) showed it on the real programs. A node was frozen for 6 s and woke with its packets dropped. Ten seconds later it still gave an old balance.

**Cause.** Its late timer raised its patience to 3 s. A block that had waited in a socket then counted as fresh, and bought five patiences without a question. A node that knows that it is behind runs no round timer, so no skip shortened that.

**Fix.** Both bounds use the ledger's patience, without the node's own lateness. A queued certificate no longer ends a loss of touch. See [Fresh proof](../fresh-proof.md).

**Test.** `TestANodeThatWakesIntoSilenceSoonStopsAnswering`. Its first version passed on the old code: the node was level, so it skipped its round and noticed. It fails since it tells the node that it is one block behind.

**Cost.** A node that runs late asks eight peers where they stand sooner than before.
