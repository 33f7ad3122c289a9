# What bounds a busy ledger's blocks

## The problem

Two runs suggested that [the steady window](one-steady-window.md) had made one busy ledger slower. Neither could say why, since no leader recorded what had kept its block from being larger.
Now each does, and `harbor-lab report` counts [the reasons](../docs/testing.md#where-the-time-goes).

An offer is a bare number, so a leader cannot know which term set another's. It names its own beside them. To send the term with the offer would be exact, but changes the protocol for a trace alone.

All figures here are single runs on 16 cores of an Intel Xeon (Emerald Rapids). The host's other 16 cores were busy with other work. Clients sent again what was refused. Offers and trials were read from a build that printed them.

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

## Loopback: a wait for a core passes for a slow link

Four validators had two cores each, and 20,000 accounts. Each load began at once and lasted 12 s, with 6 s more for receipts.

| Offered | Build | Saved, thousands | p50, s | p99, s |
| --- | --- | --- | --- | --- |
| 104,000 | 0.5.0 | All 1,248 | 2.7 | 7.3 |
| 104,000 | The steady window | All 1,248 | 0.96 | **1.8** |
| 156,000 | 0.5.0 | 1,015 of 1,872 | 10 | |
| 156,000 | The steady window | 1,456 | 3.6 | |

At 104,000 the p99 of 9 s did not come back. Only the first block was small, and the second held 13.6 MiB. The floor for several cores is the likely cure, though it was not timed alone.

156,000 is beyond these cores: a node's price was 10 MiB a second for each, or about 148,000 tx/s on both. But blocks fell from 16 MiB to 5, and that is a fault:

1. With full cores, two of one node's trials in a row were answered 64 and 85 ms late, behind 0.8 MiB. Once the queue had drained, one took 0.5 ms.
2. A trial allows for the time that the node takes to hand its letters over, which was 2 ms. It does not allow for a wait of its writers, or of the peers that answer.
3. So the node took loopback for 13 MB/s, and offered 5.6 MiB a second where its jobs allowed 25. That lasted seven blocks, until its next trial.
4. A leader's own uplink bounds its block whatever a quorum offers. Entry nodes go by their own offer and by recent blocks, so quotas fell from 5.4 MiB to 1.4. The ledger was also late just then, which shrinks blocks too.

**This is open.** A link of 100 Mbit/s gives the very same delays, so no threshold can tell the two apart. The kernel can: it knows whether a connection's bytes waited in its buffer, or had not been written yet.
A trial should count as queued only if they did. That has not been tried.
