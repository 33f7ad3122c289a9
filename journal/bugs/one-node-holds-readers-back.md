# One node that gave a block a second held readers back

Found by an independent tester (a model).

**How it showed.** One of four nodes answered each `GetBlocks` after a second, with one true block. With a backlog of 100 blocks, 13 of 40 readers had not reported a deposit after 30 s.

**Cause.** Any page that was not empty counted as good service, so the node kept its turn.

**Fix.** A node loses its turn if its page is not full, and ends below a block that is known to be final, or at one that seems old. In Go, only verified bytes count toward a full page, so padding does not help. That covers events, statements and the search for an expired transaction. TypeScript had the same mistake, and has the same rule, by the count of blocks alone.

**Test.** `TestANodeThatGivesOneBlockAtATimeLosesItsTurn` in `client`, and "a node that gives one block at a time…" in `web/client/test/standing.test.ts`.

**Cost.** The slow node is still asked in its turn. A reader that names only that node has no other to go to, and is not warned.

## Losing the turn was not enough

Under the race detector on a busy machine, the test took 87 pages for 110 blocks. An honest page took longer to fetch and check than the hedge, so the other node was asked too, and won with its one block. The test was then weakened, wrongly. Its limit of 50 pages is back, and so is its first form, as `TestANodeThatGivesOneBlockAtATimeHoldsBackNoDeposit`.

**Fix.** A page that has room, and ends below a block that is known to be final, is partial. A round holds it while any node that was asked has yet to answer, and asks the next node meanwhile. It is taken only if no whole page comes. Both clients do so. A Go follower whose last page seemed old asks for the newest header, so that it knows what is final.

| Option | Why not |
| --- | --- |
| Stop the hedge while a page is checked | It does nothing for a slow fetch, and a false page can make its own check wait |
| Also hold a page that only seems old | With a wrong clock and a frozen node, every new block would wait out the patience |

**Test.** `TestAPartOfAPageDoesNotOutrunAWholeOne`, on a simulated clock, and `web/client/test/nodes.test.ts`.

**Cost and limits.** If one node is frozen and all that answer give partial pages, a page waits out the patience. A node that sends nothing for the whole patience, 10 s by default, counts as frozen, as does one whose page takes that long to check. TypeScript holds partial pages only for events, and its follower does not ask for the newest header.
