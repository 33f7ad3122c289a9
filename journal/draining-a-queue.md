# Draining a queue, reading a noisy link, and refusing cheaply

This continues [what a node accepts, a block saves](accepted-is-saved.md), which ended with two likely regressions and two open bugs.
Neither bug is closed. Simulated figures are means of four seeds with 15 validators, unless a count is given. Nothing here was timed on a quiet machine.

## Half blocks never drained a queue

A leader that started late took half of its window, so that the ledger would get back on time. A trace of [the sudden load](bugs/known-04-sudden-load-waits.md) showed the flaw.
After a lost turn, blocks held 390 KB of a window of 750, where the load was 560. They still took 440 to 500 ms of a period of 500, and a voter was busy for 60.
Most of a late block's time is its votes, so the ledger stayed late and its queue grew. Real full machines showed such half blocks too.

Now a late leader takes a whole window, and the first failed round halves nothing, unless the ledger is overloaded or the leader's link is slow.
An overload is two full blocks, past or asked for, that no lost turn explains. After a lost turn, entry nodes also hold half as much again.
One counter and three constants came, and no timer or message.

| When a late leader takes a whole window | Stuffers: p99, ms | Blocks a second on 0.12 core, 3,000 offered | 10,000 offered |
| --- | --- | --- | --- |
| Never, as before | 5,047 | 0.96 | 0.95 |
| Always | 2,283 | | 0.65 |
| Until four windows are asked for | 2,283 | 0.66 | 0.89 |
| Until about two blocks in a row are full | 2,479 | 0.85 | 0.91 |
| The same, but any lost turn starts the count afresh | 2,572, over twelve seeds | 0.94 | 0.86 |
| As built | 2,343 | 0.95 | 0.94 |

Demand alone fails because doors bound it to two or three windows. Whole windows in an overload save about 30% more, but lose a third of the blocks.

| Simulated, with all three changes of this entry | Before | After |
| --- | --- | --- |
| Calm: p99, ms | 1,323 | 1,323 |
| A minority freezes | 1,861 | 1,861 |
| A burst to 20,000 tx/s | 1,385 | 1,375 |
| Withholders | 3,315 | 2,490 |
| 850 tx/s on 0.12 core, just under capacity | 6,063 | 4,489 |
| 2,300 tx/s on 8 Mbit/s, just under capacity | 1,765 | 1,681 |
| Saved a second on 0.12 core, of 3,000 | 890 | 871 |
| The same, of 10,000 | 847 | 857 |
| Saved a second on 8 Mbit/s, of 12,000 | 2,678 | 2,574 |

Six of twelve seeds still break the bound beside stuffers, and waits just under a machine's capacity are still long. These were tried and dropped:

- A slow block lowers the gauge only to the mean of three: 4,287 ms against 4,815 just under capacity. With a door that also remembers spare room it was 3,289, but an overload's pace fell from 0.96 to 0.90, and its p99 rose from 14 s to 18.
- A leader may exceed its own offer by half: no clear gain.
- A quarter more than the window for eight blocks after a lost turn, with the wider door: two of eight seeds broke the bound, against five. It would use all that the quorum has offered.

## Real links are noisy

On real links of 977 KiB/s, nodes' figures ran from 270 to 2,900, which the simulator does not show. One run of `scripts/overload.sh links` gave two causes.

1. A validator's first trial counted the padding of nine probes, but ended at the fifth answer. So a flood met a window of 535 KB where about 400 fit, and two rounds were lost.
2. Under load many trials were far too slow, probably through lost packets and receivers' queues. Two in a row set the limit, and windows stayed at 180 to 380 KB.

A trial now counts only padding that was answered. The limit is at least the second best of the last six trials, until two in a row fall under a third of it.
So a link that loses half of its rate is believed only after five trials. Simulated links have little noise, and gain nothing.
Offered 8,000 tx/s on a loaded machine, real links saved 2,214 before and 2,404 after, both at 1.00 blocks a second. Those are single runs, and the builds differed in other ways too.

## What a refusal costs

A node must read a refused payment's 143 bytes, hash them, look the id up twice, and write about 200 bytes. It cannot skip the look-ups, or it would refuse what is saved. By estimate that is 1 µs.
A profile of 16 validators on 0.12 core each, offered 15,000 tx/s, had 15% of all time in the API's calls, and suggests about 5 µs.

A full pool now parses 64 transactions at once without copying them. A request shares one allocation for its refusals and one update of the metrics, and gives the engine no turn if all are refused.
**The gain has not been measured.** In that profile the leader was the limit: its gauge read about half of a voter's, since it checks forwards while it runs the parent.

## Payments still expire at a cut

A payment that expired had been forwarded three to seven times, so it was not stuck in its own node's queue.

| Tried against [that bug](bugs/accepted-expires-after-cut.md) | Seeds with a lapse, of twelve | Lapses, of about 1,550 |
| --- | --- | --- |
| Nothing, on two builds | 5 and 6 | 7 and 9 |
| Entry nodes forward short-lived transactions first, on two builds | 1 and 2 | 1 and 3 |
| Leaders take them first too | 3 | 6 |
| That, and a leader that sees a cut offers half of its link | 1 | 4 |
| That, and doors always allow for six missed blocks | 1 | 3 |

None cures it, so none was kept. Halving at a cut would also let one validator that hides halve a ledger.

## What stays

[The limit on a backlog](accepted-is-saved.md#the-limit-on-a-backlog-stays) keeps a region's return at 1,299 ms, against 1,559. A thin link needs [`Spare`](ask-one-peer.md).
`Echo` dates a peer's word, and so guards against stale reads. No new trial was made without any of the three.
