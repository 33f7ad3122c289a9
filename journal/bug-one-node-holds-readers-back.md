# One node that gave a block a second held readers back

Found by an independent tester (a model).

**How it showed.** One of four nodes answered each `GetBlocks` after a second, with one true block. With a backlog of 100 blocks, 13 of 40 readers had not reported a deposit after 30 s.

**Cause.** Any page that was not empty counted as good service, so the node kept its turn.

**Fix.** A node loses its turn if its page is not full, and ends below a block that is known to be final, or at one that seems old. In Go, only verified bytes count toward a full page, so padding does not help. That covers events, statements and the search for an expired transaction. TypeScript had the same mistake, and has the same rule, by the count of blocks alone.

**Test.** `TestANodeThatGivesOneBlockAtATimeLosesItsTurn` in `client`, and "a node that gives one block at a time…" in `web/client/test/standing.test.ts`.

**Cost.** The slow node is still asked in its turn. A reader that names only that node has no other to go to, and is not warned.

**What remains.** If an honest page takes longer to fetch and check than the hedge of 1.2 s and the slow node's answer together, the slow node wins with its one block. The test's first form counted pages, and showed that under the race detector on a busy machine: 87 pages for 110 blocks. It now checks only that the turn passes.
