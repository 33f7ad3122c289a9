# One resolver for blocks

**The problem.** Five pieces of code got a late block, and each ignored the others: the stream asked for missing shards, the next leader asked committers, a node with a
certificate asked its signers, catching up asked by height, and a restart read the log. On a thin link [one block came eight times](bugs/thin-link-still-bans.md).
Congestion control would have had to be added to each.

**The design.** Package `resolve` has one search for each height. It tries the log, then shards, then the whole block by its hash, then by height.
[The peer protocol](../docs/peer-protocol.md#when-a-block-does-not-come) gives the rules. The two ways of asking by hash became one. Package `catchup` still carries out requests by height,
since it has the budget of bytes and the defences against strangers, but the search says when it may.

Sending every request through `catchup` was considered and not tried. It waits at least 500 ms for an answer, and the next leader must turn to another peer after about 100.

## Result

These are the simulator's exams, with 15 validators in three regions at 2,000 tx/s unless full, for 10 to 30 s. Each figure is the mean of 16 seeds that were not used while designing.
A duplicate is a whole block that reached an honest node which already had it. One block is about 300 KB.

| Case | p99 before, ms | p99 after, ms | Duplicates before, KB | Duplicates after, KB |
| --- | --- | --- | --- | --- |
| Calm | 1,277 | 1,277 | 0 | 0 |
| A burst of 20,000 tx/s | 1,339 | 1,339 | 0 | 0 |
| 30% of the power freezes and thaws | 1,612 | 1,613 | 1,288 | 0 |
| 30% is killed and restarts | 1,390 | 1,393 | 507 | 0 |
| A region is cut off for 14 s | 15,050 | 15,083 | 523 | 162 |
| Two regions cannot reach each other | 1,406 | 1,404 | 14 | 0 |
| A quarter of the links are cut | 1,568 | 1,558 | 84 | 85 |
| 5% of packets are lost | 1,501 | 1,505 | 450 | 167 |
| One validator has 5 Mbit/s | 1,513 | 1,602 | 2,170 | 1,255 |
| One has 3 Mbit/s | 1,326 | 1,362 | 4,031 | 3,850 |
| Two have 0.05 cores | 1,429 | 1,425 | 5,118 | 4,672 |
| Two have slow disks | 1,438 | 1,488 | 695 | 577 |
| 30% withhold | 2,743 | 2,543 | 614 | 361 |
| 30% try to take turns | 3,107 | 3,107 | 0 | 0 |
| 30% lie about their heights | 1,283 | 1,283 | 2,339 | 677 |
| Full links | 36,615 | 37,506 | 782 | 350 |
| Full machines | 22,760 | 21,913 | 324 | 145 |

**Duplicates fell by a third, and waits hardly moved.** Most differences in the waits changed sign with other seeds: at 5 Mbit/s twelve others gave 1,446 before and 1,426 after.
Withholders are the noisiest case. There 96 seeds of a nearly final build gave 2,947 before and 3,029 after, so a loss of a few percent is not ruled out. Slow disks were 2 to 3% worse both times.
100 random exams passed before and after, and 600 storms after.

The first guess was that duplicates were a large part of the traffic. They are at most 3% of all the bytes of blocks, and matter only to the one node that gets them.
On full links, nearly all of the repair is 5,300 requests for shards, whose rule has not changed.

## Each rule by itself

Duplicates in KB, without the rule and with it, over 8 to 48 seeds.

| Rule | Case | Without | With | Kept |
| --- | --- | --- | --- | --- |
| A validator fetches no block on a minority's word until it is overdue | Liars | 2,833 | 668 | Yes |
| The next leader first asks for one copy, not two, if the parts may still come | 5 Mbit/s | 2,528 | 1,154 | Yes |
| Nothing is asked for by height until two requests by hash have failed | Withholders | 559 | 420 | Yes |
| Nor while the block is here and only needs running | 0.05 cores | 4,731 | 4,255 | Yes |
| Nothing is asked for by hash while shards still arrive | 3 Mbit/s | 3,649 | 3,346 | No. A faulty leader could drip parts to keep it waiting |
| Nothing else is asked for while a request by height is open | 3 Mbit/s | 3,335 | 3,346 | No gain |
| No shards are asked for while a request by hash is open | 3 Mbit/s | 3,168 | 3,346 | No gain |
| A node that is far behind also waits for a block that has begun | 3 Mbit/s | 3,417 | 3,346 | No gain |
| Early messages are replayed before the search has its turn | 3 Mbit/s | 4,325 | 4,195 | No gain |

The first two were switched off in the same run, in cases where only one should apply. They came from reading a log of every duplicate. The rules that had seemed obvious beforehand gained least.

The first also closes a small hole. Validators that claimed a far height had honest ones fetch blocks whole which were coming on time anyway.

## What is left

- [A validator on a thin link can still be banned](bugs/thin-link-still-bans.md). Its test still fails.
- A node that is too slow to read its links takes the answers that wait there for lost, and asks again. That is most of what remains at 0.05 cores.
- A late shard is still asked for on a timer, from up to three peers. A carrier also sends a new rider all the parts that it holds, unasked.

**Counts.** 434 lines came and 299 went. No message changed. Two timers for requests by hash became one. One duration is new, the 2 s after which a block is asked for by height
whatever else seems to be bringing it. Without that bound, the new waits could be made endless.

## Each way in release 0.4.0

| It asks for | When | Whom |
| --- | --- | --- |
| The missing shards of a part (`WantShards`) | Half of the part is here, and it has got no new shard for 130 to 200 ms. Or a later part has been whole for that long, or no part has got a shard. A slow link lengthens the wait | One peer at a time: a neighbour or a helper of that later part, and then in turn the leader and a peer at any distance. Each gets its round trip, and a wait that doubles |
| A block by its hash (`WantCandidate`) | Votes have named a block that it needs, and the parts have not brought it | Whoever sent the certificate. Then those who signed it, each once: in turn the nearest, and one at any distance |
| Blocks by their heights (`WantBlock`) | Peers say that they are past its height, and the other ways have had their time, which is 2 s at most | Validators that claim the blocks, within a budget of bytes |

- A node that is two blocks behind or more asks only by height. So does one on a [thin link](../docs/consensus.md#starting-from-any-disk).
- A validator does not fetch a block on the word of less than a third of the power, unless that block is overdue. One liar could otherwise have it fetch every block twice.
- The next height's leader [cannot wait](../docs/consensus.md#who-leads), so it asks by hash as soon as a third of the power has committed.
