# What bounds a busy ledger's blocks

## The problem

Two runs suggested that [the steady window](one-steady-window.md) had made one busy ledger slower. Neither could say why, since no leader recorded what had kept its block from being larger.
Now each does, and `harbor-lab report` counts [the reasons](../docs/testing.md#where-the-time-goes).

An offer is a bare number, so a leader cannot know which term set another's. It names its own beside them. To send the term with the offer would be exact, but changes the protocol for a trace alone.

Each figure here is one run, on 16 cores of an Intel Xeon (Emerald Rapids). The host's other 16 cores were busy with other work. Clients sent again what was refused. Offers and trials were read from a build that printed them.

## Three regions: the host was full

Seven validators on `scripts/three-regions.sh` had saved only 30,000 to 41,000 of 50,000 tx/s, with 0.43 cores each. That was read as idle cores, and the trial of the uplink was suspected.
**Both were wrong.** The same report said that the host used 31.7 of its 32 cores. Here is the load again, for 20 s among 200,000 accounts, with 5 s more for receipts:

| Beside it | Build | Saved, of a million | p50, s | p99, s | Cores a node | What bounded the 20 blocks |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 0.5.0 | All | 1.04 | 4.7 | 0.93 | |
| Nothing | The steady window | All | 0.90 | 4.5 | 0.75 | No more waited 14, time 6 |
| 16 busy loops | 0.5.0 | 581,000 | 7.5 | | 0.45 | |
| 16 busy loops | The steady window | 591,000 | 4.8 | | 0.39 | **The share of cores 16,** others 4 |

So that is no regression. With nothing idle, a ledger keeps to its floor, as it should.

**The p99 of 4.5 s is the start.** The first blocks held 0.2, 0.7, 3.1 and 7.2 MiB of a load of 6.8 a second, and the queue was gone two blocks later. Two limits held them, and both must go for any gain:

- Growth needs proof, so a block is at most about four times the last.
- **A quiet node's trial reads 1.7 MB/s on a link without a limit.** Its 72 KiB of padding were answered 42 ms late, on a round trip of 81. So it offers 0.74 MB/s until a burst of shards is timed, which gave 12 and then 46 MB/s.
  The likely cause is TCP's first window, which 24 KiB on one connection exceed. That is only reasoned.

## Loopback: level at 104,000, and behind at 156,000

Four validators had two cores each, and 20,000 accounts. Each load began at once and lasted 12 s, with 6 s more for receipts.

| Offered | Build | Saved, thousands | p50, s | p99, s |
| --- | --- | --- | --- | --- |
| 104,000 | 0.5.0 | All 1,248 | 2.7 | 7.3 |
| 104,000 | The steady window | All 1,248 | 0.96 | **1.8** |

At 104,000 the p99 of 9 s did not come back. Only the first block was small, and the second held 13.6 MiB. The floor for several cores is the likely cure, though it was not timed alone.

**At 156,000 the steady window is still behind the commit before it.** That load is at the edge of these cores. The runs are in the order of their times within each row.

| Build | Saved, of 1,872 thousand | Refusals, millions | The median price, MiB a second for a core |
| --- | --- | --- | --- |
| 0.5.0 | 1,015 | 2.8 | |
| b29351c4, before the steady window | **All; all,** with a p99 of 4.4 and 7.3 s | 0.9; 1.5 | |
| The steady window | **1,456; 1,539; 1,668** | 2.1; 2.1; 1.6 | 8.5; 8.7; 9.1 |
| That, where no trial of the uplink sets a limit | All; 1,727 | 0.4; 2.0 | 12.3; 9.3 |
| That, where a trial on full cores is allowed 100 ms more | 1,344; 1,376; 1,518 | 2.1; 2.1; 2.0 | 7.6; 8.0; 8.8 |

The last row, and the steady window's third run, came later than the rest and had a test suite on the host's other cores. So small differences mean little. The traces show three things.

**1. The first block is 1 MiB of 21,** in every run traced. Each of four entry nodes sent its unproven 256 KiB, while the leader had 3 to 11 MiB to spare. So the ledger begins a whole second behind, at a load that leaves no room to catch up.

**2. A full block narrows the door, and refusals cost the cores that would drain the queue.** After a block with no spare room a node held 5 to 12 MiB, against up to 30 after one with plenty.
What was saved follows the price from run to run, and the best price came with the fewest refusals. The window itself bounded only 1 to 5 blocks of 12. The rest ended for want of time, or with nothing more at the leader.
Whether refusals raise the price, or a slower host causes both, these runs cannot tell. A load that does not send again would.

**3. A wait for a core passes for a slow link.** In the first run, two of one node's trials in a row were answered 64 and 85 ms late, behind 0.8 MiB. Once the queue had drained, one took 0.5 ms.
A trial allows for the time that the node takes to hand its letters over, which was 2 ms, but not for a wait of its writers or of those who answer.
So the node took loopback for 13 MB/s, and for seven blocks offered 5.6 MiB a second where it had offered over 20. A leader's own uplink bounds its block, whatever a quorum offers.

The third looked like the whole cause, and is not: the run that saved 1,668 had no offer bounded by an uplink. To allow 100 ms more, while a ledger fills two thirds of its cores, gained nothing and was not kept. One trial still took 209 ms.

## What to try next

1. Let an entry node of a quiet ledger send more for the first block, once a fresh trial has timed its link.
2. Time a refusal, and the same load with a door that stays wide after a full block, on a host that runs nothing else.
3. Ask the kernel whether a trial's bytes waited in the connection's buffer. A link of 100 Mbit/s gives the very same delays as full cores do, so no threshold can tell them apart.
