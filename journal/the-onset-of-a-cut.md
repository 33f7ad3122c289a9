# The onset of a cut

On 150 machines, one ledger's users in region C waited 4,047 ms at p99 while A and C lost each other, [although its blocks were on time](wide-exam.md).
The simulator shows the like, with waits of up to 3.3 s, once the size of the set and the moment of the cut vary. That the real run had the same causes is likely, but not proven.

The limit is close. A calm wait in C is up to 1.3 s, so one missed block makes it 2.3 s. A node has about 700 ms to notice a cut and go round it, of which the kernel needs 250.

## Causes and cures

| What a trace showed | Cure |
| --- | --- |
| The leader was in B, so C sought no carrier. But C lacked A's shards, and its collectors lacked A's votes. C had a block 800 ms late, missed two skipped rounds, and sent its transactions into dead links | A validator watches its links to the coming leaders and the collectors. When a distant one stalls, it rides with a peer in a third region |
| A node asked a nearby collector for a block that it had certified but did not hold. With no answer, the node took its own link for thin, and waited 2 s more | A collector comes first only if it has voted for the block. A rider asks its carrier for shards first |
| Each new forward hid a link's stall, which was dated from the newest send | It is dated from the oldest unanswered send that the node has seen |
| All four collectors of skips were in the region that had just failed, which cost a second | One collector is outside the leader's region |
| A carrier brought a failed leader's last word. Its riders then believed in a partial cut for 16 blocks, and each dead leader cost 620 ms | A skipped round proves no cut, and a silent leader ends a belief that rests on one round |
| A rider's door counted on credit, which does not cross a cut, so an accepted payment expired | The door counts only on the rider's share |

No message was added. The look at the links is a new timer, at a quarter of the patience. It replaces none, since the search for a leader is still needed where acknowledgements pass.

## Results

Each simulated run has 27 to 33 validators and four ledgers at 2,000 tx/s, with a fault of 8 or 9 s. Two runs in three have the far placement. A ledger's figure is the third longest wait of its worst region,
which is about the p99 of a 15 s phase. The users of a region that is not heard are left out.

| Fault | Code | Ledgers over 2 s | Worst, ms |
| --- | --- | --- | --- |
| A and C lose each other | Before | 15 of 80 | 2,569 |
| | With the early ride alone | 1 of 80 | 2,145 |
| | With all | 0 of 80 | 1,913 |
| B is not heard | Before | 5 of 60 | 2,909 |
| | With the early ride alone | 6 of 60 | 3,094 |
| | With all | 2 of 60 | 2,111 |

The other changes were not timed alone. The healing never took over 2 s in these runs, before or after, so the real 2,207 ms is not explained.

| Mean p99 among 15 simulated validators, five seeds, ms | Before | After |
| --- | --- | --- |
| Calm | 1,238 | 1,238 |
| A freeze | 1,744 | 1,730 |
| Its thaw | 1,494 | 1,555 |
| A burst | 1,339 | 1,336 |
| Withholders | 2,978 | 3,152 |
| Withholders, 15 further seeds | 2,763 | 2,670 |
| A quick ledger, while A and C lose each other | 1,805 | 991 |
| A quick ledger, while B is not heard | 1,844 | 1,724 |

Forty fresh random exams passed. Thirty real validators ran once with each build, at 1,500 tx/s on five shared cores of an AMD EPYC (family 26). C's p99 was 1,903 ms in a cut of 15 s before, and 1,527 in one of 8 s after.
That shows only that the code works on real TCP.

## What failed, or is left

- **A collector of skips in every region** broke the bound on messages, with 111 in a second where 100 are allowed.
- **Asking any carrier for shards first** put a validator on a thin link five blocks behind. Only one that was chosen by distance is asked so.
- **The first guess was that credit was lost.** At this load a rider's share is several times what it sends.
- **Entry nodes aim past a block** when its parent is late, and do not send again if it then turns out to be within reach. That cost 2.4 s in one trace. A first form of the cure broke "fair turns" on full links. A second, for nodes without a queue, is not in the code.
- **Payments still expire on full links.** Of those accepted from 5 s after a cut, some did in 2 seeds of 16 before, and in 1 now. There a rider took its link for thin. [The known bug](bugs/accepted-expires-after-cut.md) stays open.
