# After a flood on thin links, over 20 blocks pass an accepted transaction by

**Status.** The regression since 0.4.0 is fixed. A rarer form, which 0.4.0 has too, is [still open](#what-is-still-open).

**Found by.** The project's own tests, when [one more entry in the genesis](claims-fail-with-many-currencies.md) changed the order of leaders.

**How it showed.** Simulated exams on links of 1 Mbit/s broke "fair turns": 21 blocks with room passed a transaction by, long after a flood had ended.
With 2,000 payments a second among four validators, that took 7 of 16 seeds, and none with release 0.4.0.

**Causes.** A trace of every pool after every block showed four. Blocks there hold two or three of the exam's transactions, which are 14 KB each.

1. Urgent transactions are meant to get half of a part, but that half was rounded up, for each part anew. A part of one transaction thus always went to them.
   One transaction lay with leader after leader for 30 s, until it was urgent itself. This was new since 0.4.0.
2. A backlog's eighth of a block was smaller than one transaction, so it could get nothing while fresh ones came. The rule is as old as 0.4.0.
3. A new node took three trials to time its uplink, and until then accepted what a fast link carries. This was new too.
4. A leader serves the senders with the fewest bytes first. Where only one or two get a turn, a transaction that was a byte larger than the others lost every time. That is as old as 0.4.0.

The checker had also become stricter: that of 0.4.0 excused most blocks on such links. Under today's, 0.4.0 fails 1 of 16 seeds.

**Fix.** The urgent half is rounded down. A backlog's share is rounded up to one transaction, if no block could otherwise hold that. And padding [widens only if the next trial would be brief too](stall-keeps-link-full.md#padding-after-a-restart), so a thin link is timed sooner.
In room for under four transactions, senders are ranked by how many they have, and then by age. The checker is unchanged.

| Tried | Seeds that fail, among four validators | Among seven |
| --- | --- | --- |
| A provisional rate from each trial that is too short; not kept | 6 of 16 | Not run |
| The cures for 2 and 3 | 18 of 32 | 1 of 6 |
| Those for 1 to 3 | 3 of 87 | None of 12 |
| All four | 2 of 148 | 1 of 8 |

**Tests.** `TestUrgentEntriesLeaveTheOthersHalfOfASmallPart`, `TestASmallPartTakesAnOlderEntryThoughItIsALittleLarger` and `TestABacklogOfLargeTransactionsDoesNotStarveInASmallBlock` fail without their fixes.
No real processes were run for this bug.

**Cost.** A part that holds only one transaction gives an urgent one no precedence. In a small block, one large transaction of a backlog can take more than an eighth.
Both let accepted transactions expire, so [the urgent half](large-urgent-never-taken.md) and [the eighth](large-backlog-starves-fresh.md) are now rounded by lot.

## What is still open

Among seven validators, a sudden flood still breaks the rule now and then. It did so with every seed before these fixes, and with one of two in 0.4.0.
In a trace from before the fixes, each node counted all the spare room as its own, and took about 100 KB. The links let blocks carry only 25 KB, so that was a queue of 28 blocks, and the checker takes any block under 64 KiB to have room.
The seed that fails now was not traced, nor were the two among four validators (2005 and 2060).
`TestABrokenRuleFailsTheCommandByName` runs that exam only to see the command name a broken rule. It keeps its fixed seed, since a random one would fail about one run in 70.

**Left to try.** Where links are the limit, a node could count on only its part of the spare room. That would refuse more of a burst at a single node.

`TestABacklogOnThinLinksIsNotPassedBy` is expected to fail. It now plays up to 100 seeds, and stops at the first that does.
