# A quiet ledger on links that had become slower accepted a burst, and let most of it expire

**Open,** though eased.

**Found by.** An independent tester (a model).

**How it showed.** Seven validators started on fast links, and were later left 8 Mbit/s each. After 30 quiet seconds each node was offered 3 MB, once, with 64 s to live. Nearly all 7,700 were accepted, and about two thirds expired.

**Cause.** A door counted on the rate that validators had offered. A quiet ledger never times its links again, so that offer was as old as the nodes.

**Fix.** A door counts on no more than blocks have lately carried, as TCP does after a pause. Before they have shown more, it takes the ledger to carry 128 KiB a second, shared among the validators.
Timing idle links was not chosen. It costs padding for ever, and a link can become slower just after any trial.

The tester's script then passed in one run: 3,108 were accepted, and all of a sample of 400 were saved. But the pools emptied with only about 5 s to spare. With half that floor they took nearly as long.

**What is still open.** Shares, credit and blocks still go by the old offer. So the first rounds are far too large, and fail one after another. In the simulator, where downlinks are slowed too, the first block took 13 to 30 s
with a floor half as large again, and much of the burst expired.

Two more cures were tried in that simulation, and neither was kept.

| Cure | Seeds in which some expire | Most that expire |
| --- | --- | --- |
| None | 3 of 6 | 1,766 of 3,150 |
| After a failed round, a block holds at most 256 KiB, or twice what blocks have lately carried | 12 of 12 | 2,234 of 3,150 |
| Every block, and the shares with it, start at 512 KiB and at most double | 10 of 12 | 392 of about 2,180 |

With the first, rounds failed even with blocks of 170 KB. With the second, heights still took up to nine rounds, and two tests of fast paths failed since sound ledgers refused more.
So a block's size is not the only cause. We suspect that each new round's leader is sent its share again while the earlier ones still fill the links, but did not trace that. Left to try: forward less after each failed round.

Since [the steady window](../one-steady-window.md), a node sends at most 256 KiB or four times a recent block, until a fresh trial shows more. The tester's script was right in its one run.
In the simulator some of the burst still expired in two searches of twelve seeds, and in a third none did.

**Cost.** The first block of a burst on a quiet ledger is smaller. With a minute to live, one node of four takes about 13,000 payments at once, and one of 150 about 370. Each block that saves them opens the door further, and clients send the rest again.

**Test.** `TestADoorCountsOnLittleMoreThanBlocksHaveLatelyCarried`. `TestAQuietLedgerWhoseLinksHaveSlowedSavesWhatItAcceptsOfABurst` is expected to fail.
Two tests of fast paths began with 1.6 MB at each node of a quiet ledger. The same transactions now enter as accepted ones do, and the tests demand what they did.
