# What a region's failure and return really cost

The second [wide exam](wide-exam.md) missed a p99 of 2 s in five phases. This entry traces them from that run's logs and traces, and says what was mended.

## The heal: snapshots that nobody needed

After a one-way cut healed, the worst ledger had a p99 of 4,863 ms, and one validator sent 293 Mbit/s. The first guess was that slow handshakes had made a few peers look nearest, so that all asked
them for blocks. That was wrong. The logs hold 124 lines of "restored the state from peers", all in that phase, on three ledgers. Those ledgers made 279 of the 293 Mbit/s.

A node that was not heard had learnt of a later block, and asked for it in vain. After 5 s it concluded that peers had pruned their blocks, and that any later snapshot would do.
On its return it fetched a whole state from the largest validators to skip a few blocks. That took 8 s, in which it fetched no block and cast no vote.

Now blocks are asked for beside such a snapshot, and the first that comes ends it. Restarting the 5 s at each new link would be simpler, but a faulty peer could then put off a needed snapshot for ever.
A test of package `catchup` shows the fault. The simulator's exams were not made to.

**A second cause remains.** While the region could not vote, every other large validator was needed. The largest had a machine about half as fast as the rest. The returning users' backlog took blocks from
1,330 transactions to as many as 8,000 in one step, on all ledgers at once. That validator then needed up to 1.4 s to run each. A validator without an offer counts as being like the leader, so
the window left the slow one out. Not tried: letting a backlog grow only while blocks stay on time.

The report's "2.1 s between stamp and proposal" was no slow proposal. That block was locked, and proposed again two rounds later under its old stamp.

## The cuts: parts that only the leader had

When a cut began, several heights opened their second round about a second after they were due. The simulator shows the like with 60 validators and 2,000 tx/s on four ledgers. Earlier runs had less load, and so small parts.

A part survives the loss of a quarter of its helpers, and an early one is often dealt wholly within one region. Validators asked for it only once nothing else came, first from a neighbour that lacked it too, and then all from the leader.

| Change | Why |
| --- | --- |
| The leader gives a part's lost shards to other helpers, once its kernel shows their paths broken | It knows after a round trip and 50 ms, and sends each shard once |
| A part counts as lost once a later one is whole, and is first asked of a helper of that one | In a cut between two regions the leader may see nothing wrong |
| A leader with a broken path is skipped once a search for it has brought nothing. In a later round it is skipped at once | The first dead leader cost about 550 ms, and each further one up to 200 |

These are the worst ledger's p99 in ms while region B is not heard, for four seeds. The first row's cut lasted 9 s in a phase of 11, and the others' 4 s in a phase of 7. The slow blocks all came as the cut began.

| | Seed 0 | 1 | 2 | 3 | The latest block, ms after it was due |
| --- | --- | --- | --- | --- | --- |
| Before | 2,332 | 1,879 | 2,239 | 1,879 | 1,144 |
| With the first two changes | 1,783 | 1,551 | 1,511 | 1,663 | 751 |
| With all three | 1,623 | 1,831 | 1,511 | 1,527 | 753 |

So the third change shows no gain of its own in these four runs. No message or constant was added. The leader's look at its helpers' paths is a new timer, and replaces none: requests are still needed for frozen helpers.

**Not mended.** When two regions lose each other, what one has just sent to a leader in the other misses that block. Before these changes the simulator gave that region 1.7 to 2.3 s. The exam's 3,087 ms came on a ledger whose
blocks were all on time, and which took too few of one region's transactions for some blocks. Why is not known. The thaw's 2,223 ms was on the quick ledger, where a round was skipped, and was not traced further.

## Two random exams

Both seeds passed after the changes above, but only because their runs then took another course. So each was traced, and its mend checked, on the commit where it failed.

| Seed | Cause | Mend | The late region's p99, ms |
| --- | --- | --- | --- |
| 63129 | A restarted node dropped early parts, asked for them in vain, and took its link for thin | Parts that it has dropped say nothing of its link | 3,928 to 680 |
| 63123 | After a faulty leader's late block, the next leader took a whole period's backlog at once | A backlog's room grows from when the leader began | 2,031 to 1,455 |

The second mend was only tried, and is not in the code. It also changes the run before that block, so its pass is weaker evidence.

## Durations

By [the same count as before](idle-blocks-and-restarts.md#not-built), the engine has 38 durations, where it had 74. Eighteen constants were copies of an idea that another part had too, and are gone. Twenty-two now follow from another,
and four are new, in `pace/waits.go`. No value changed, and **no mechanism was deleted**. The count misses two bounds that are written inside functions, of 70 and 100 ms.

## Idle nodes

Nothing was gained. A new profile, of 12 nodes among 100 on four shared cores, is as flat as the last: Go's scheduler 13%, its monitor thread 11%, certificates 13%, writes to links 6%,
reads 5%, the engine's turns 5%, flushes 4%, and the sweep of links 3%. To reach 5 ms a second, 44% must go, and no single change offers a third of that.
