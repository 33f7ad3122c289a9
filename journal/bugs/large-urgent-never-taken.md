# On thin links, a large accepted transaction expired beside a flood

**Found by.** An independent tester (a model), in [the fix for thin links](backlog-passed-by-on-thin-links.md). Release 0.4.0 loses them too, but the code just before that fix did not.

**How it showed.** Four validators had uplinks of 500 kbit/s, and 100 accounts flooded their ledger. Of four accepted transactions of 16 KB with a minute to live, one or two expired in each of five runs.

**Cause.** Transactions near their expiry get half of a part's room, and that half was rounded down. Blocks there hold 16 KB, so a larger transaction than 8 KB never went first, and the smaller ones behind it lost their turn too.
Before that it was always rounded up, which starved everything else.

**Fix.** Each turn has a lot, from 0 to 1. If the most urgent transaction is larger than half of the room, it goes first in the half of the turns whose lot is low. The lot is the fraction in the turn's number times √3, so such turns are at most three apart.
A balance over parts would not do: a block there is one part, and the next has another leader.

| Tried | Seeds of the simulated exam on 1 Mbit/s in which 21 blocks pass a transaction by |
| --- | --- |
| Always rounding down, as before | 0 of 60, and earlier 2 of 148 |
| Rounding up with the chance of the half divided by the transaction's size | 3 of 40 |
| That, with the backlog's share rounded up always | 5 of 64 |
| That, with the backlog's share rounded up twice as often | 3 of 64 |
| Rounding up in half of the turns; kept | 3 of 100 |

The first guess was that the backlog's share had caused those waits. But a part of 26 KB holds only one transaction of 14 KB, and by size the urgent one took 19 such parts in 20.

On real processes the tester's script then lost none in two runs, and none in two with the first variant. The longest wait was 49 s, since a large transaction still goes first only once it is urgent.

**Cost.** In blocks that small, transactions that are not urgent wait longer. So [the open bug](backlog-passed-by-on-thin-links.md#what-is-still-open) may show a little more often, though these samples cannot tell.

**Test.** `TestALargeUrgentTransactionHasHalfOfThinBlocks`.
