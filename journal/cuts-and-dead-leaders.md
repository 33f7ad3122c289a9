# Cuts and dead leaders

The goal is a p99 of 2 s through any minority's failure or return. [Bounding control traffic](bounded-control-traffic.md) cured the storms, but moved away from that goal in two ways:

- One-way cuts became slower than in 0.3.0. An independent tester (a model) measured gaps of 2.1 to 5.1 s, against 1.9 to 3.5.
- On 150 machines, the worst of 13 ledgers had a p99 of 3.8 s through a freeze, and 4.9 s while a region was not heard. Release 0.2.0 had 1.8 and 2.1.

The simulator showed neither. So the first step was to make it.

## What the simulator lacked

| Added | Why it mattered |
| --- | --- |
| The faults `muted` and `mute-links`, which stop data and pass acknowledgements | The receiver's kernel sees nothing wrong. A link whose sender waits to try again after a cut looks the same |
| A cut that reaches a region's validators at different moments within 500 ms | Real hosts are not cut at one instant. Meanwhile some validators find a carrier, and then believe in a partial cut for 16 blocks |
| Eight ledgers in a run, and sets of 25 to 30 | The order of leaders follows from the stake, not from the seed. So more seeds had only replayed the same leaders. The bad heights are those with several dead leaders in a row |

The last two need no code, only a schedule file and flags.

## Finding a carrier in time

These are means of the worst region's p99 in ms, during a simulated fault of 8 s. The first two columns are six seeds with 30 validators, and the others eight seeds with 25 to 30. Each adds to those on its left.

| Fault | Before | Ride when not heard | Always suspect | Suspect until a leader proves late |
| --- | --- | --- | --- | --- |
| A and C lose each other | 1,995 | 1,979 | 1,446 | 1,444 |
| A does not hear B | 2,321 | 1,783 | 1,780 | 1,700 |
| The same, but acknowledgements pass | 2,876 | 1,663 | 1,693 | 1,628 |
| C does not hear A, but acknowledgements pass | 3,233 | 1,643 | 1,488 | 1,506 |
| 30% of all directions are mute | 3,436 | 2,263 | 1,980 | 1,955 |
| 30% of the power is cut off, and 15% of directions are mute | 5,343 | 3,079 | 2,535 | 2,479 |
| Blocks a second after a hiccup on full machines, 12 seeds | 0.79 | 0.74 | 0.63 | 0.83 |

- **Ride when not heard.** A validator used to look at its path to the leader only once a word was overdue. In a one-way cut the leader's words still come, while transactions and votes are lost. Now a broken path is reason enough,
  and a peer offers to carry only if its own path is sound. This column also sought any leader of whom nothing had come.
- **Suspicion.** In one trace the kernel's evidence came 480 ms after the first overdue part, and the round had been given up after 150. So four peers are asked at once.
- **Until a leader proves late.** Always suspecting brought a part of the storm back. An overdue word that comes after all is a local sign of a full machine, so it ends the suspicion for two rounds.

So the last timed search stays, and it is used more. A mute leader and a frozen one look the same until a third party is asked.

## Ending a dead leader's round

With 32% of the power away, a round ends only when nearly all others have skipped. When skips went to everyone, a validator joined as soon as it saw a third. With collected skips it saw none, so each round lasted as long as its most patient voter.
In one trace all but three validators skipped within 0.1 s, and the last after 1.1 s. That one believed in a cut.

| Change | What it mends |
| --- | --- |
| A collector sends `Skips` to those who still wait, half a patience after a third has skipped | The patient voter, whatever made it so |
| Validators that attend no block do not count as live collectors | Four dead collectors in a row cost the 1 s until skips are repeated |
| A silent leader that has missed two blocks gets a round trip and half a patience for its greeting | Its link may take 10 s to end, and until then each of its turns cost a full wait |
| One late word no longer proves a cut | On a quick ledger, validators rode all the time in calm |
| A later round's leader deals shards only to those who have outlived the skip | Attendance is a block old, so it dealt to the dead |

| Simulated heights, of about 890 | Before | With the first two | With all |
| --- | --- | --- | --- |
| A region is not heard: final over 1 s late | 16 | 2 | 2 |
| The latest of those, ms | 2,913 | 1,381 | 1,381 |
| 30% freeze: final over 0.7 s late | 17 | 17 | 3 |
| The latest of those, ms | 1,196 | 1,195 | 928 |

The middle column also skipped an absent leader with a broken path at once. The changes were not run alone.

`Skips` is a new message and replaces none. It gives back what skips to everyone had given, for one message from each collector. Joining on the coming leaders' own skips would need no message, but a minority is often most of those.

## A roll call's second hop

A validator that restarted with one link never signed if that peer was itself cut from a third of the power. A carrier now hands the part that it cannot deliver to one other peer. It puts its own key first in the call, so that the next
carrier hands it no further. That needs no new message, and release 0.3 serves as a second carrier unchanged, by its code. Three hops are still too many.

## After a cut heals

TCP doubles its wait at each try, so a link stayed silent after a short cut for as long again. Each link now limits that wait to a second, or twice what its path needs. That takes Linux 6.15. Its gain was not measured alone, and the simulator keeps the older behaviour.

**That did not cause the 6.2 s which 0.2.0 showed as a region returned.** That cut lasted 15 s, and links end after 5 to 7. With `CUTS` in `scripts/three-regions.sh`, 30 lightly loaded validators gave the other regions 1.3 s after such a cut, before any change.
The simulator shows 3 to 4.5 s once the machines are over half full: `--validators 21 --ledgers 6 --cores 1 --placement far --even-entries`. In the run that was traced, blocks were on time, and fresh transactions waited while the returning region's backlog came in.
On real machines the largest validators also ran late. Neither is mended here.

## Where it stands

Among 150 simulated validators, before the changes to dead leaders' rounds, 16 faults of a minority or between regions were each run for 4 s and 12 s in both placements. They include kills, power cuts, freezes, and full, one-way and mute cuts.
Of those 64 runs, one was over 2 s during its fault, at 2.3 s, and two after it, at 2.1 and 2.2. That leaves out users inside a region that is away. The load was 200 tx/s on one ledger.

With all changes, the same 16 were run for 8 s in both placements. The worst p99 was 1,943 ms during a fault, and 1,402 after one. A cut minority with scattered mute links besides still gave 2,495.

The bound on messages now holds among 150, without any margin: 100 in the worst second, where 100 are allowed.

The tester's own scenes were run again, with 13 real validators and both releases side by side on a loaded machine. These are the longest gaps in seconds.

| Scene | 0.3.0 | Now |
| --- | --- | --- |
| Half of the validators are mute to the other half, two draws | 8.1 and 2.6 | 0.8 and 0.5 |
| 30% are cut off, and 15% of the others' directions are mute, two draws | 3.7 and 4.2 | 1.0 and 0.7 |

A validator that needed two hops signed 2.3 s after its restart. With 0.3.0 it had not after 15 s.

Large, loaded networks did worse than the simulator. This is one run of 150 validators at 2,000 tx/s on a 32-core AMD EPYC, also before those changes. Figures are the p99 in ms.

| Cut | In A and C, during it | In B | In A and C, after it |
| --- | --- | --- | --- |
| Nobody hears B, 15 s | 3,231 | It is away | 1,847 |
| The same, 4 s | 1,903 | It is away | 1,367 |
| A does not hear B, 10 s | 2,735 | 7,359 | 1,351 |
| The same, but acknowledgements pass | 2,527 | 4,863 | 1,319 |

B's waits in the last two rows were not traced. Nodes refused transactions for want of room in that run, and credit does not pass through a carrier. With 100 validators the simulator gives 2.0 s.

## What failed

- **Dating a stall from the oldest unacknowledged byte,** and not the last one sent, gained nothing in the simulator once there was suspicion.
- **Skipping an absent leader with a broken path at once** cost a returning validator its turn. It now gets the short wait.
- **The first peer to answer was often useless.** A neighbour hears a distant leader as the rider does, and is as unheard. Such a rider now asks peers in other regions first.

## The count

One message came, and no duration. The probe to the leader went.
