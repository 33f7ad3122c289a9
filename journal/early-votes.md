# Early votes

[Turns](turns.md) left a transaction waiting up to one cycle of about 110 ms for the next block. Early votes were to be kept only if they took a tenth off the wait on real processes.
**Among 50 validators they take 9% off the p50 and 24% off the p99, so they are kept. Among 150 on one machine they gain nothing, and the goal is missed there either way.**
They came with `a73d6faa`, whose parent is the design without them. [The wide exam](wide-exam.md) has the runs on separate machines.

## What they gain by themselves

Each cell has three runs of `PLACEMENT=8 BLOCK_GAP=70ms scripts/three-regions.sh bin N uneven 2000 20`, taken in turn on 32 AMD EPYC cores. No stake moved.

| Validators | Design | p50, ms | p99, ms | Blocks a second | Cores: node | Supervisor and signer |
| --- | --- | --- | --- | --- | --- | --- |
| 50 | Turns | 317, 303, 295 | 1,223, 527, 531 | 7.5 to 9.6 | 0.12 | 0.025 |
| 50 | Early votes | 277, 275, 271 | 421, 405, 399 | 12.4 to 12.7 | 0.13 to 0.14 | 0.04 |
| 150 | Turns | 847, 467, 503 | 2,527, 1,295, 1,239 | 2.2 to 4.1 | 0.09 | 0.017 |
| 150 | Early votes | 583, 511, 457 | 1,279, 1,255, 1,207 | 3.3 to 4.9 | 0.08 to 0.09 | 0.022 |

The host withheld 142 core-seconds from the first run without them, and at most 45 from any other.
The same commit has three collectors for seven, and shards of 5.4 KB for 2.7. An earlier pair of single runs, both with such changes, gave 309 and 477 ms without early votes, and 273 and 409 with them.

One machine cannot carry 150 validators at 14 blocks a second: at 0.18 cores each they need 27 of its 32, and they all work at the same moments.
So leaders give way, and some turns have no quick block. Those make the p99.

## Against release 0.3.0

These are three runs in turn with `603b128`, at `f4dcf504`, with 15 s of load. **The host was busy.** It withheld 5, 1,381 and 806 core-seconds from the quick runs, and 7, 253 and 364 from the others.

| | Goal | Release 0.3.0 | Quick blocks |
| --- | --- | --- | --- |
| 150 validators: p50, ms | 300 | 835, 1,247, 959 | **479, 1,127, 4,703** |
| 150 validators: p99, ms | 450 | 1,447, 3,023, 1,855 | **1,103, 6,719, 15,423** |
| 50 validators: p50, ms | 300 | 723, 719, 787 | 275, 297, **339** |
| 50 validators: p99, ms | 450 | 1,271, 1,255, 1,351 | **843, 1,287, 751** |
| The 12 s after the largest of 50 freezes: p99, ms | 1,100 | 1,399, 1,631, 1,431 | **1,263, 1,215, 1,247** |
| Cores a node among 50 | 0.16 | 0.058 to 0.083 | 0.128 to 0.142, and 0.04 for the supervisor with its signer |
| Cores a node among 150 | 0.16 | 0.067 to 0.070 | 0.069 to 0.094, at under five blocks a second |
| Cores of an idle node among 50 | As before | 0.009, 0.010, 0.009 | 0.010, 0.016, 0.010 |

On the quick ledger the validator froze while it led (`LEADING=1 FAULT="STOP 0"`). The longest gap was 1.1 s in each run, so the wait for the skip and the next block is nearly all of that p99.

Each calm run among 50 had a gap of 530 to 1,048 ms, even on the quiet host. The three with early votes further up had none above 200 ms.
A gap of that length suggests that a leader gave way. [Later traces](giving-way.md) found two causes, and that entry has the figures since their cure.
The two worst runs among 150 were not traced either. They lost two to five times as much processor time as their rivals, but they leave open that a quick ledger does worse on a starved host.

## Stake that moves switched them off

On 150 separate machines, early votes first made things worse: a p50 of 417 ms and a p99 of 915, against 357 and 559 without them.
A validator voted early only if its set was also that of the last turn, and the exam moves stake every second. Leaders still spaced their blocks for early votes, so those of a distant leader queued three deep.
No run on one machine had moved any stake.

The last turn's set matters only for the attendance in a child of a full block, and now only that case asks for it.
With stake moving among 15 validators in three regions, single runs went from 359 and 543 ms to 289 and 449. The first block of a new set still gets no early vote.

## When machines fill at once

Under steady overload a quick ledger makes one block a second, and saves what any other does. It was worse at the start of one, because the median of five turns saw the load too late.
Leaders queued blocks behind a slow one. Validators then timed those out or refused them as late, and each lost round cost a second or two. Three rules came:

- A leader sends nothing further ahead while its oldest block is overdue.
- It makes no quick block if the last three of other leaders were too slow, and half again as slow as the median.
- Those three can also double a validator's patience.

This is the worst region's p99 in ms over the first 5 s, in six seeds of `harbor-lab sim exam --cores 1 --impatient`. The limits on cores are at 300 tx/s, and the other work at 2,000.

| | Other work on every core | 0.14 cores | 0.1 cores |
| --- | --- | --- | --- |
| No quick blocks | 1,605 to 1,688 | 1,351 to 1,494 | 1,590 to 1,767 |
| Before | 1,522 to 2,942 | 1,655 to 2,492 | 2,998 to 5,697 |
| Only the first rule | 1,733 to 3,118 | 1,783 to 2,746 | 2,456 to 8,104 |
| The first two | 1,624 to 1,831 | 1,433 to 1,849 | 2,864 to 7,739 |
| The last two | 1,545 to 2,879 | 1,599 to 2,715 | 3,210 to 5,041 |
| **All three** | 1,636 to 1,730 | 1,438 to 1,863 | **2,292 to 3,924** |

So a sudden fall to 0.1 cores is still worse than without the term, and the next 12 s are too, at 1,940 to 3,562 ms against 1,601 to 1,738. Blocks that are already on their way cannot be taken back.
Two slow blocks in place of three gave 1,849 to 3,771 ms there. That was not taken, since one hiccup delays two overlapping blocks. Widening the gap by the last three cost 20 ms of the calm p99.
The rules add two thresholds and replace none, because the median is what keeps a minority from setting the pace. A faulty leader can now cost the next one its quick blocks.

The turn after a skipped round can last two seconds. A busy leader now cuts one quick block halfway through it, which took one seed's p99 from 3,215 to 2,200 ms when 30% of the power froze.
That fault still gives 1,497 to 3,043 ms, against 1,719 to 2,062 without the term. In the worst seed, three quick blocks in a row were locked and then needed later rounds.

## Other clients and readers

A lone payment in three regions, among 15 validators, took these medians:

| | One block a second | Quick blocks |
| --- | --- | --- |
| The Go client, under load | 699 ms | 252 ms |
| The TypeScript client | 666 ms | 223 ms |
| `harbor pay`, from its start to its exit | 1,202 ms | 645 ms |

On a devnet at 15 blocks a second, a new follower was level within 2 s and a wiped validator within 1 s. A transfer between two quick ledgers took 1.5 s, and the explorer showed the load's rate.

CometBFT ran in the same regions with 15 equal validators at 2,000 tx/s, on six cores of a very busy machine. The best of three settings was six peers, 5 ms of gossip sleep and no wait after a commit.
It gave a p50 of 819 ms and a p99 of 1,239 for 0.22 cores. Harbor gave 351 and 575 for 0.11, with its supervisor. Those are single runs, and CometBFT's best setting is not known. [One run among 50](turns.md#measurements) gave 698 and 1,046.

## Where it differs from the design

| [Design](quick-blocks.md) | Built | Why |
| --- | --- | --- |
| Three heights early | One | Only commits then wait for the parent, and they take one crossing. Outlines already let the leader go further ahead |
| Two new kinds of vote | A prepare is signed in a domain that is derived from the parent | Statements, certificates and evidence keep their bytes |
| Collectors count early votes | They hold them until the parent is final | No honest node ever makes a certificate on a dead parent |

The end of R4 now sets a node's own answer on every ledger. Without a gap too, a restored validator whose vote is needed can thus cost three more skipped rounds.

## What went wrong

The first version had passed 120 fresh seeds. Reading it, and further seeds, found these:

| Mistake | Cure |
| --- | --- |
| **A hostile node could get two conflicting bound prepares.** It asked for one, then for a plain prepare of another block, and then for that one bound, which the signer took for a repeat | A request is compared only with the votes of its own domain |
| **With a quorum of hostile nodes, a signer could commit a rival of its lock,** since round 0 can then have a plain and a bound certificate | It refuses that commit |
| The signer kept the final parent only in memory. After a restart at the first height of a new set, it could not check that again, and took no lock | The parent is in its record, as designed |
| An early vote that was slow to flush was never sent, if the next one had been asked for | One is under way at a time |
| A vote on a dead parent kept its validator from being idle for R7 | It does not count |
| A bad sector in `voted.early0` or `voted.early1` stopped a start | They are set aside, like `voted` |
| A consumer that never had a gap recorded bound prepares as evidence, which an older provider drops | It takes them only once it has had the term |

The model could not find the first two. It gives a signer one prepare for each position and parent, where the code also gives a plain one.
The simulator's hostile nodes now ask in both domains. They never name a dead parent, which only the signer's own tests do.

Random seeds are weak here: a run has about five quick blocks, since storms seldom leave a ledger calm enough to make them.

## What is left

- Two outlines from one leader are not slashed. An outline would have to name its parts, go through the signer's record, and wait three heights after a restart.
- An early prepare does not go through a carrier.
- The signer checks two certificates for each block.
- A leader cannot see whether validators vote early, and spaces its blocks as if they did.
