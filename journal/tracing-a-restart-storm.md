# Tracing a storm of restarts among 1,950 nodes

`scripts/one-machine.sh restarts` [made about 0.2 blocks a second, and left payments unsaved](sparing-the-leader.md#the-goals). A build that counted messages by kind, and logged each payment without a receipt, found two causes.
Both are mended, and the goal of 0.85 blocks a second with gaps of 5 s is still missed. Figures are from 32-core AMD EPYCs (family 25).

## Accepted payments expired

No receipt was lost, and every audit passed. But each unsaved payment whose log line was read had been accepted by some node. It then reached its expiry of a minute, or the load ended first.
In the worst run, 80 of the 7,334 without a receipt were in a block after all. The expiries broke [the promise of fair turns](../docs/promises.md#fair-turns), since honest leaders passed those payments by with room to spare.

A stall turns all that waits into a backlog, which moves only on credit. About 100 nodes each held 2 KB, and each asked for the least amount, 16 KB. So about ten got all the room, and left most of it empty.
Blocks of 1 to 9 KB went by, with over 100 KB spare, while 200 KB waited. Now that least amount falls with the size of the set, to under 1 KB among 150.

| A late leader, and about 100 nodes that ask | Before | After |
| --- | --- | --- |
| Nodes that get credit | 6 to 39 | 52 to 95 |
| Backlog that is sent to it, KB | Mostly 3 to 30 | 46 to 63 |

The first form had no least amount at all, and "after" is of that form. With four simulated validators on 1 Mbit/s, it let 21 blocks pass a payment by in one seed of 16, against none. Up to eight validators therefore ask as before.

## Echoes kept the blocks late

A node whose newest block is over 5 s old sent an echo to a third of the set whenever it was asked for its status. Its supervisor, its relay and any client do that all the time.
So late blocks caused 33,000 to 40,000 echoes a second, where a calm network sends about 20,000 messages in all, and that kept them late for over a minute.

Now, where a third is over 16 validators, a status or a transaction waits for the next block instead. Queries still send echoes. So does a status if the ledger is halted, a third is unlinked, eight peers seem frozen, or a minute has passed.
The price is that such a node says that it is catching up, and refuses transactions, until that block. One duration came, the minute, and replaces none: without it a stall whose validators all answer would never be readable by a status.

- **Wrong guess:** that a node would know the overload by its own late timers. Over nine echoes in ten came from nodes whose timers were under 125 ms late.
- The first form waited for a third of the power to seem frozen. A test then failed, since without echoes the last of 60 frozen validators were not named within 15 s.

## Results

Each row is one run with the counting build. The host's wait is processor time that other tenants took, so the first row was at a disadvantage. Two earlier runs of code like its gave 0.19 and 0.27 on the worst ledger.

| Build | Consumers' blocks a second | The provider's | Consumers' longest gap, s | The provider's | Unsaved, of 30,810 | Host's wait, s |
| --- | --- | --- | --- | --- | --- | --- |
| Neither mend | 0.11 to 0.21 | 0.09 | 29 | 39 | 7,334 | 295 |
| No echoes for a status at all, fewer seeks and dials, and `Spare` counting only parts | 0.39 to 0.47 | 0.28 | 12 | 26 | 0 | 20 |
| The first forms of both mends | 0.37 to 0.44 | 0.27 | 15 | 26 | 6 | 32 |
| Those, and all four cuts below | 0.53 to 0.56 | 0.39 | 10 | 17 | 0 | 4 |

**Six accepted payments still expired,** all on the provider, which made no block for 26 s. They were not traced singly. A restart empties a node's pool, and every provider node restarts.
A first run of the final code lost 2,033 s to other tenants, took 238 s to start, and was stopped.

### The two releases in turn

The final code (`b8512804`) then ran in turn with 0.3.0, each with its own script and load program. Each figure is that of the ledger that did worst by it. Every audit passed.

| Pair | Release | Blocks a second | Longest gap, s | p50, s | p99, s | Unsaved, of 30,810 | Host's wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.3.0 | 0.06 | 55 | Never saved | Never saved | 14,635 | 851 |
| 1 | 0.4.0 | 0.34 | 19 | 5.3 | 31 | 0 | 250 |
| 2 | 0.3.0 | 0.23 | 36 | 18.6 | 50 | 0 | 1 |
| 2 | 0.4.0 | 0.34 | 19 | 4.6 | 32 | 0 | 1 |
| 3 | 0.3.0 | 0.43 | 17 | 6.4 | 23 | 0 | 1 |
| 3 | 0.4.0 | 0.46 | 13 | 3.3 | 22 | 0 | 1 |

The first pair is unfair to 0.3.0, which lost more time to other tenants. 0.4.0 is ahead in the other two as well, but only its p50 lies outside the range of 0.3.0. So a gain in pace is not proven, and the goal is missed.
No payment expired under 0.4.0. Three runs do not show that none can, so the known issue stays.

## Where the rest goes

These are shares of the nodes' time in the 12 s after 90 of 450 nodes restarted, by `perf` on eight shared cores. They overlap.

| Work | Share, % |
| --- | --- |
| Receiving and answering messages | 22 |
| Dials and handshakes | 21 |
| Allocating memory | 10 |
| Checking votes | 7 |
| Page faults | 5 |
| Starting processes, up to their first link | 5 |

So no one cost is large, and the machine is nearly full before anything restarts. The 390 returning nodes need about 52,000 handshakes, which take 10 s there, and then fetch the blocks that they missed.
When the whole provider restarts, its 150 nodes get a thirteenth of the machine for their 11,000 handshakes. Those alone spread over 10 s, so a gap of 5 s is out of reach.

Four cuts were tried together, crudely, and none was kept. Each removes a guard, and none was timed by itself.

| Cut | What it saved | What it would break |
| --- | --- | --- |
| No `Spare` | 280,000 messages from nodes that were catching up | A thin link's recovery. Counting only parts toward it still left 120,000 |
| No roll call until a peer seems frozen | Up to a quarter of 800,000 statuses | Perhaps naming the frozen within 15 s |
| No search for a leader that is unlinked and absent | Three quarters of the seeks, among 450 nodes | Perhaps a leader that returns behind a cut |
| Five times the rest after a refused dial | Half or more of 140,000 dials | A quick link to a returning node that cannot dial out |

`Spare` is the one to try next. It needs a way to tell a full link from a full machine.

## The three checks

These are single runs, five networks side by side, on a host that took 528 s of processor time from "before" and 329 s from "after". So they show no harm, and prove no gain.
"After" also has [blocks that no longer grow when late](sparing-the-leader.md#why-the-rest-is-missed).

| Case | Before: blocks a second | Saved a second | After: blocks a second | Saved a second |
| --- | --- | --- | --- | --- |
| Full links | 0.98 | 1,929 | 1.02 | 2,431 |
| Full machines | Its calm load did not fit | | 0.94 | 1,545 |
| A busy host where a fifth restart | 0.60 | 29 | 0.76 | 30 |
| 40 validators on 1.15 cores | 0.28 | 527 | 0.53 | 525 |
| Machines, 9,000 offered | 0.80 | 618 | 0.85 | 1,464 |
| Machines, 30,000 offered | 0.85 | 1,359 | 0.85 | 1,439 |
