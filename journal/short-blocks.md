# Short blocks, and the last of the tail

## The problem

At an interval of 250 ms, 150 one-core machines gave a p99 of 1,471 ms, and the goal was 700. At one second, one calm seed in eight
took 1.8 s for no known reason, and three frozen leaders in a row took over 2 s.

We recorded every block's stages at every node, and for each transaction the leaders that read it and when. All figures are the
simulator's p99 in the worst region, in ms. The wide case is

    harbor-lab sim exam --validators 150 --cores 1 --message-cost 300us --scale 4 --block-interval 250ms --phases calm:8s

It is slow, so most of its figures are of seed 1 alone, and a difference under 30 ms is noise. Most comparisons left the overspent payments out of the load, since a fault in the pools, now mended, delayed their senders. Smaller networks do not stand in for it.
They pay for each message as if it went to 150, so among 30 validators smaller shards looked 70 ms worse.

## What each change gained

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Leaders known three heights ahead ([fair turns](fair-turns.md)), with the receivers' window | Wide, far | 1,471 | 767 |
| A validator that a skip overtook says that it is alive | 60 validators, calm, the worst of 8 seeds | 1,839 | 1,311 |
| A block that is begun late goes as one part | Wide, far: p50; p99 | 547; 755 | 527; 747 |
| The wait for attendance comes after seven missed blocks, not four | Wide, far | 747 | Within noise |
| Forwards aim at the grid after a late block | Wide, near | 727 | 687 |
| No 50 ms wait for transactions in a later round | Three frozen leaders, far, mean of 8 | 2,028 | 2,008 |
| Collectors are chosen alike at every interval | 45 validators, freeze, mean of 6 | 1,679 | 1,682 |
| No further copies to a leader that is late | Wide, far, `--scale 1`; among 30 it costs 15 ms | 1,055 | 999 |
| A skipped round's late parts do not shrink the window | Withholders at 6,000 tx/s, seeds 1 to 3 | 5,087 to 11,007 | 3,183 to 5,215 |

**The half-empty block was a live leader taken for dead.** Whoever is silent through a skipped round counts as quiet until its next
word. But a validator that gets the skip certificate before its own timeout has nothing to say, and a large one is never a helper, so its
next word came at its own turn, ten blocks later. Half of the entry nodes sent to the next round's leader, and some skipped at once. Clearing the
mark by a block's attendance would have cost no message, but comes two heights late.

**A late leader sent two parts, 5 ms apart.** The opening carried all the transactions in large shards, which took each helper 110 ms to
pass on. Such blocks were prepared about 30 ms later than those of one part.

**The wait for attendance** costs a short block about 100 ms. It comes at every fourth height, so a validator that never attends otherwise attended one block in eight,
and with a threshold of seven it still does. Eight would make that one in twelve, too near the 16 at which it is passed over.

## What failed

| Tried | Outcome |
| --- | --- |
| A flat margin of 20 ms for forwards, with an earliest and a latest cutoff for each turn, in place of the margin that widens with short blocks | 1,019 against 811 among 30. It was tried before the grid was mended, which may be why. The margin stays |
| Checking forwards early at the next leader | No gain: its lateness is in reading messages |
| No copies to the second leader when the first has missed a block | No gain in the wide case, and 80 ms worse when the frozen leaders' next turns come |
| Sparing the next leader all chores | 1,103 against 1,055 at `--scale 1` |
| Sending votes to the leader only on request, when it has seven collectors | 851 against 999 at `--scale 1`, the largest gain that we found. But withholders did more harm on all three seeds, and 2 of 50 random exams failed against none. The leader is the one collector that an honest round can count on |
| No grace for the checks under way when a block is due | 2,399 against 2,039 when 30% of busy machines freeze |
| No pause in checking forwards while a block closes | 1,655 against 1,583 at 20,000 tx/s on one core |
| Skipping a quiet leader after a round trip, without half a patience | Three frozen leaders gain 70 ms, but one frozen leader, which is far commoner, loses 100 |
| Shrinking the window only after two late blocks in a row, or never below what blocks have carried | Better against withholders, but waits double when the uplinks really are full |

We expected to learn of a frozen leader before its turn. The exam freezes them just before the block is due, when they have been seen alive. What
remains is one timeout and three skip certificates, each of which must cross the world, since the frozen leave no quorum without the far region.

## What is left

| Case | Goal | Near | Far |
| --- | --- | --- | --- |
| Wide, 250 ms, two seeds | 700 | 687 to 699 | 759 to 763 |
| The same at `--scale 1` | 700 | 859 | 999 |
| Wide, 500 ms, two seeds | 800 | 843 to 847 | 855 to 859 |
| Three frozen leaders, three seeds | 2,000 | 1,935 to 2,207 | 1,943 to 2,111 |

None of this has run on machines. `--scale 1` is the better forecast, since a forward often holds one transaction, and so a scale of 4 hides two thirds of the
messages. A leader then reads about 400 forwards for each block. The slowest blocks are those of machines that read 1,300 messages in one turn, where 800
is usual. We take those to be leading the provider at the same moment, which the gain from sending fewer votes to leaders supports.

At 500 ms no forward misses. The slowest transaction takes 100 ms to its leader, just misses a block, and is final 260 ms after the next is due.

A leader that held back its parts, but not so long that it was skipped, still shrank the next blocks. So withholders with 23% cost 2.6 to 7.8 s at
6,000 tx/s on one core, where `0438178` took 2.3 to 2.8. [The random exam](random-exam.md#late-parts) has the cure.

    harbor-lab sim exam --adversary withholder --cheats v2,v3,v8,v9 --regions ABBCCAACCABACAB --round-trips 108,39,124 \
      --cores 1 --even-entries --scale 100 --rate 1000 --burst 6000 --phases calm:12s,burst:25s
