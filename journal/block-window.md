# How much a block takes, and whose

## The problem

At `0438178` five mechanisms sized a block: the size that was shown, the size that the leader's idle cores afforded, room that accrued, a quota for
forwards, and a meter of the run queue. Each was added for one symptom, and each went by one machine. Two of them read the whole host, so a node limited to two busy cores
believed that twenty were idle. Seven validators on two cores held 12,000 tx/s, and saved 2,100 when offered 36,000. A jump to 50,000 tx/s waited 8.3 s. One early
block left a negative duration in the estimate, which then grew for 25 minutes.

## Two designs

Both time the node's own jobs, and both get the validator's cores from the supervisor. `9515495` holds the two, with the second behind a switch. `6ac06f3` removes it.

- **Receivers say it.** Each validator offers a rate with its commit, and the leader takes four fifths of what exactly a quorum has offered.
- **The leader widens its block** by its own machine alone, while it streams.

| Simulator, seed 1, worst region | `0438178` | The leader widens | Receivers say it |
| --- | --- | --- | --- |
| 45 equal validators, a jump to 50,000 tx/s: p99 | 7,167 ms | 2,511 | 2,511 |
| Regions B and C limited to half a core, 25,000 tx/s: saved a second; blocks a second | 7,653; 0.87 | 5,580; 0.40 | 7,973; 1.00 |
| Four ledgers on one core, a region returns: the others' p99 | 1,335 ms | 3,151 | 2,399 |
| The same: the region's users are back under 2 s after | 12.4 s | 6.4 | 5.1 |
| Seven validators on two cores, offered three times their load: saved a second | 1,866 | 10,684 | 11,162 |
| Six other threads want each core: p99 | 5,631 ms | 1,543 | 1,543 |

On equal machines the two cannot be told apart. On unequal ones a fast leader makes a block of 37,500 that the quorum needs 6 s for. So receivers say it.
Most of the gain in the other rows comes from what both share: no reading of the host, and a door.

## What an offer is

**Time on the wall, not on the processor.** A node counts the time in which it had a job under way for a block. A container's limit, another tenant and a slow core all lengthen
that, so none needs a reading of its own. It is also a closed loop: larger blocks on a full machine take longer, and so lower the next offer.

| Tried | Result |
| --- | --- |
| One speed, over the time in which either stage was at work | It misses that checking and running overlap on two cores. The window stayed at 50,000 to 60,000, no more than the burst |
| That times the share of cores, capped by the slower stage alone | 75,000 to 85,000. Kept |
| The median of five blocks | An idle ledger's blocks are all waits between jobs, so a burst met the floor for three blocks. Blocks now weigh by their size |
| A floor of 512 KiB a second | On a machine that holds less than that, rounds were skipped and each signature was checked 2.2 times. The floor is now 128 KiB. A share of cores never counts as less than 640 KiB, [later doubled](a-regions-return.md#a-later-rounds-block), since on a nearly full machine the waits would be counted twice, once in the speed and once in the share |
| No term for the links | With 20 Mbit/s everywhere and 25,000 tx/s, 1,240 a second were saved at 0.2 blocks |
| Parts that are still missing 200 to 300 ms after the proposal halve the offer, and shut the door for two blocks | 1,960 at 0.47 blocks, and the longest gap fell from 8.2 s to 2.5. **This is eased, not cured:** forwards that were sent before the first late block still fill the links |

A small block stands for 16 KiB more than it holds. That is a guess at its fixed costs, and it lets an idle ledger measure its machine with no constant for a core's speed.

**Sharing the cores.** A ledger gets an equal share, or a share in proportion to its use if that is more. We first planned to lend what the others leave, but with *k* busy
ledgers that has a gain of 0.8(*k* − 1), and so swings from three on. The proportional rule lends no more than there is, and a burst beside twelve calm ledgers goes from a
thirteenth to a third and then to two thirds. A validator whose offer has grown tells the leader at once, so those steps fall within one block. A shared page of memory would have spared
the messages to the supervisor, but a page of a file can stall on a slow disk. Steady ledgers send nothing anyway.

**Are there fewer rules?** Not by count. The five above became five: the offer, the window, a halving, the backlog and the door. The gain is that none reads the host or goes by one machine.
With the way round a cut, `docs/consensus.md` has about as many timing rules as before.

## The door

An entry node holds about two blocks' worth of what blocks take from it, plus four times the room that the last leader had to spare, and refuses the rest before any signature is checked. The same
number bounds what it sends to one leader. So a backlog stays with the clients, who can still choose another node.

- At first the node believed in spare room whenever its own window was four times the block. A fast node among slow ones then queued for 15 s.
- A leader that takes nothing and says that it had no room is not believed, and what blocks took from a node is forgotten by a quarter each block. So no leader can shut a door.
- **Refusals cost the real node more than we thought, through the client.** With every refused transaction sent again each second, seven validators on two cores saved about 11,500 of 36,000 a second. A Go
  client now has a budget for such retries, which those that are taken refill, and the same validators saved about 15,000.

**Fresh first.** A client marks what has waited over 2 s, and a pool marks what it has held for 5 s. Marking is only ever a step back, so nobody gains by lying. We first let the pool mark at 2 s. Then whatever a skipped
round had held up went behind a fresh overload, and waited longer than it would have in a plain queue.

## What the machines showed

The simulator gave 1.5 s for the burst. The first run on machines gave 17 s, with the hot ledger on 0.6 of a core of four. All rows are single runs in three regions, with 13 ledgers.

| Change, each with those above it | Validators; the other ledgers' rate | Quill's p99 at 50,000 tx/s | Refusals |
| --- | --- | --- | --- |
| As simulated | 45; 2,000 | 17,151 ms | 1,260,000 |
| A busy ledger gets more than two threads, and opens its block twice as early | 15; 200 | 4,895 | 314,000 |
| The next leader checks forwards while its parent closes, if it has a second core. The door allows 2.2 blocks, not 1.5 | 15; 200 | 2,847; 1,887 in A and B | 37,000 |

The second row also changes the network, so its gain is not its own. The leader is the narrow place: it checks every transaction in one job at a time, about 8 µs each, and had been doing so for 0.6 s of each second.
In the simulator the same leader was bound by sending its shards under the engine's lock. Moving that to a job took the 45 validators from 2,511 ms to 1,559.

A backlog's batch of checks also held up the fresh forwards behind it, until they missed the block. With at most 64 KiB of backlog in a batch, the others' p99 at a region's return went from 2,399 ms to between 1,423 and 1,703 over three seeds.

## Clocks

With 30% of the clocks 0.7 s behind, their blocks came late and were skipped: 1,719 ms in the simulator and 1,927 on machines. Blocks are now due and stamped by the median of the validators' clocks, and the same
fault gives 1,294 and 1,295, which is calm. A node still judges stamps by its own clock, since safety rests on that.

## The other rules in release 0.4.0

[A later entry](draining-a-queue.md) has those for a late leader, a failed round and a noisy uplink, and widens the door after a lost turn.

| Rule | Why a minority cannot bend it |
| --- | --- |
| **The offer.** A validator offers the lesser of two rates: two thirds of what its share of its cores would check and run, and 55% of its uplink. It keeps both figures while the ledger is idle | It times its own work. The next row covers the uplink |
| **The window.** A block holds four fifths of what exactly a quorum has offered, and no more than its leader has. It may always hold 32 KiB. An offer that is four blocks old counts as the leader's own | The amount lies between two honest offers. To ask for more than a quorum would give a minority a veto |
| **Slow blocks grow.** If blocks usually take longer than the interval, the window grows, up to three times. Smaller blocks would only pay for their votes more often | The usual time is the median of seven blocks, and can only make the window larger |
| **Credit.** Each entry node may send every leader its **share** unasked. The shares add up to three quarters of a block. For more it needs credit, which a leader grants until the block is full, first to those who have lately had least | Credit that has brought no valid transactions after 400 ms is given again, to those who have brought some |
| **Fresh transactions go first.** A **backlog** is what its client has waited 2 s for, or what a pool has held through 5 s without a block. It may fill three quarters of the window, or less where ledgers share a core. It always gets one byte for every eight fresh ones. Half of what a node forwards is its oldest, and senders share the other half evenly | Calling a transaction old only sets it back. Calling it fresh wins only room within that entry node's share |
| **The door.** An entry node holds about two blocks' worth of what blocks take from it, and of the room that leaders report as spare. It refuses the rest before checking signatures, and also what might expire in its queue | A leader that takes nothing and reports no room is not believed, and a node's share fades only by a quarter with each block |
