# A late leader is not a dead one

This continues [sparing the leader](sparing-the-leader.md#why-the-rest-is-missed). Full machines now save more and keep their pace better. **The goals for them are still not shown to be met.**

Real figures are from `SPAN=20 scripts/overload.sh machines` on 32-core AMD EPYCs, with six networks side by side on five cores each. Each is a mean of six runs.
The three sets ran on hosts whose speed differed by a quarter, so compare figures only within a set.

## The problem

Each of 30 validators has 120 ms of a core a second. Its gauge says that it could check and run about two to three times what a block holds. The limit is the leader, which also receives every forward.
A log of each height, under 30,000 tx/s, showed three causes there. The simulator showed a fourth.

1. **Doubts.** Shortly before it would skip, an entry node took back what it had sent, and sent it to the next round's leader. When the late leader spoke, it sent all that to the first one again. This moved up to 2.5 MB at one height, beside blocks of about 0.6 MB.
2. **False cuts.** A late leader makes nodes look for a carrier. A node that has one sent its share again, and to the carrier too, for every leader that it had not heard since. This moved up to 0.9 MB a height.
3. **Long checks.** A batch of 4,096 signatures holds 0.12 core for about 300 ms, by estimate, and a block that falls due must share the core with it. Small offers were also checked after the block had ended.
4. **No feedback.** Among 150 validators the window was 500 KB, while blocks of 250 KB took 1.4 s. Most of that is messages at the leader, helpers and collectors, which the gauge does not time.

## The design

- While blocks are full or its own queue is long, a node turns to the next leader only once it has skipped. It then also uses a carrier only if its path to the leader is broken.
- A batch of checks starts at 256 transactions, and follows what fits in 25 ms. A leader whose block has ended checks no offers, unless it leads again soon.
- A heavy block that takes over four fifths of the period lowers the offer by up to 30%. A quicker one raises it by up to 20%. A quarter always remains (`flow/brake.go`).

No timer or message came. Two durations did, the batch's span and the brake's, and they replace none: nothing else measured either delay.
Two timely blocks undo a late one, so leaders with under a third of the turns cannot keep the brake on. A minority that can make every block late can, and so can slow disks. Neither was measured.

## Results

| The third set, of the final design | Before: saved a second | Blocks a second | After: saved a second | Blocks a second |
| --- | --- | --- | --- | --- |
| 2,700 offered | 2,451 | 0.94 | 2,512 | 0.99 |
| 9,000 | 2,520 | 0.95 | 2,687 | 1.00 |
| 30,000 | 2,111 | 0.90 | 2,450 | 0.95 |

The ranges overlap, and the new code saved more in five of six pairs at each of the two overloads. The best run of this set saved 2,916, of which the means are 92% and 84%.
That flatters the result: release 0.3.0 did not run in this set, and other tenants took up to 83 s of processor time in a run.
Four validators without limits, at 50,000 tx/s, had a median p99 of 1,143 ms before and 1,151 after.

| Simulated | Seeds | Before | After |
| --- | --- | --- | --- |
| 150 on 0.12 core, 10,000 offered: blocks a second in the first 14 s | 2, and 3 after | 0.71 | 0.88 |
| The same, in the next 14 s | | 0.79 | 0.90 |
| Saved a second in the first 14 s | | 1,037 | 828 |
| The same, in the next 14 s | | 1,346 | 1,021 |
| 15 on 0.12 core, 850 offered: p99 in the second 14 s, ms | 8 | 5,555 | 3,731 |
| Calm: p99, ms | 4 | 1,370 | 1,369 |
| A minority freezes | 4 | 2,361 | 2,361 |
| A burst to 20,000 tx/s | 4 | 1,389 | 1,383 |
| Withholders | 8 | 3,058 | 2,916 |

**Among 150, the pace costs a fifth to a quarter of what is saved.** The last five rows ran with an earlier brake, and without the smaller batches.

## What each change gains

| Saved a second, of 30,000 offered | First set | Second set |
| --- | --- | --- |
| No change | 2,495 | 2,277 |
| One way to a late leader | 2,715 | |
| Also no checks after the end, and no wait for checks at a node that runs late | 2,927 | |
| One way, no checks after the end, and an earlier brake | | 2,508 |
| That, with batches fixed at 256 | | 2,784 |
| That, with half the share in place of small batches | | 2,691 |
| That, with no late credit in their place | | 2,593 |
| That, with a leader that may exceed its offer by half, and a slow block that counts for less | | 2,731 |

Small batches also raised the pace from 0.88 to 0.99. The last three rows were not timed together with them, and are not in the code. Nor is the dropped wait, which seemed to lengthen waits just under capacity.
Without the brake, the other changes let one seed among 150 collapse to 0.14 blocks a second.

## Tried and dropped

| Design | Result |
| --- | --- |
| Scale a short block's time by the container's quota, so that speed does not read too high at the onset | 2,832 against 2,927. This was the first guess, and it was wrong |
| Count a slow core as a slow link, for smaller shards and later repair | 0.86 and 0.93 blocks a second among 150, but 15 validators saved 777 against 895 |
| Wait for a shard as long as this node needs to pass one on | 0.79 and 0.93 among 150, against 0.86 and 0.90 |
| Brake only after two late blocks in a row | 0.86 and 0.90 among 150 in one build, and 0.76 and 0.83 in another |
| Brake by 40% and ease by 10% | 0.88 and 1.00, but a third of the leaders could keep it on |
| Longer pauses between forwards on slow cores or in full blocks | `TestAnOverloadedLedgerSavesWhatItsNodesAccept` failed across a cut. Over twelve seeds, 2 of 132 payments expired, against 0 of 167 without it and 1 of 168 with none of this entry's changes |

## What is left

- **Just under capacity, waits are still worse than in 0.3.0.** In the second set its p99 at 2,700 tx/s was 1.3 to 1.6 s, against 1.5 to 7.0. The third set shows no gain in waits.
  In a log near capacity, a leader was sent about 300 messages of forwards for each block, and up to twice the bytes that it took. Its own offer was half of a voter's.
- **Among 150, a leader is asked for shards by 50 to 70 nodes** whose helpers are only slow, and falls 3 to 4 s behind. That probably explains the rounds that are still lost.
- Nodes on full machines still look for a carrier at nearly every block.
- [The sudden load beside faulty leaders](bugs/known-04-sudden-load-waits.md) broke its bound with 12 of 24 seeds in a trial build. No limit from the uplink left 12, a door that closes slowly 11, and a slow block that counts for less 10. The last two with an offer of 80% of the cores left 5.
- [Payments that expire as a flood begins](bugs/accepted-expires-after-cut.md) were not traced. Before these changes, simulated full links lost 0 of 764, and full machines 2 of 1,038.
