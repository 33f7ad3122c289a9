# Faults at 10,000 transactions a second, traced

[An earlier entry](sparing-the-leader.md#faults-at-10000-transactions-a-second) left three results of `scripts/overload.sh faults` unexplained. A stall among ten validators was slower than in release 0.3.0,
the p99 among 50 missed 2 s, and 26 to 46% of the reads failed.

The large runs here are from a 32-core AMD EPYC that ran nothing else. The small ones had four cores of a busy AMD EPYC (family 26), and their timings are rough.

## The script was wrong

It wiped 30% of the validators and never started them again, so its "return with empty disks" was a second death. The earlier figures for that phase say nothing of a return.
The script now starts them. It also reports the bursts' own transactions, and takes a `SEED`. No rate or time changed. With the return, the nodes of release 0.4.0 did as follows, at `SPAN=36`.

| Validators | Reads | Seed | p99 as 30% die, ms | As they stall | As they return empty | Longest wait, s | Cores in use |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | Yes | 2 | 1,087 | 1,239 | 1,135 | 1.7 | 18 |
| 10 | Yes | 3 | 1,087 | 1,471 | 1,143 | 1.8 | 19 |
| 50 | Yes | 1 | 2,479 | 2,703 | 5,919 | 8.2 | 25 |
| 50 | Yes | 2 | 2,399 | 1,767 | 4,703 | 6.3 | 26 |
| 50 | Yes | 3 | 1,903 | 1,495 | 5,471 | 6.5 | 27 |
| 50 | No | 1 | 1,815 | 1,399 | 4,447 | 5.1 | 18 |

The bursts' own p99 was at most 1,567 ms among ten, and 6,527 among 50. Other tenants took 50 s of processor time in the last run, and at most 12 s in the others. These runs were not audited. The small runs in the last table were, and all passed.

## Among 50, the machine is full

Each validator checks and runs every transaction, for about 24 µs. Fifty of them need 24 of the 32 cores for a burst of 20,000 a second. The other two ledgers take 2.5 cores, and the load takes more.
A read costs a node about 170 µs and its caller about 130, so 40,000 a second would take 12 cores beside those. Returning nodes also run the whole ledger again, though without checking signatures.
The slowest blocks lost their time before the proposal and in running, and next to none in the votes. **The goal is met among ten and missed among 50,** by more than we had reported. Fifty separate machines were not tried.

## The stall is not slower than in 0.3.0

A stall's cost is a draw, and each run drew anew. The load's seed decides whether the frozen nodes were the entry of 11% or of 63% of the traffic. Chance decides whether one of them was about to lead.
We froze three of ten validators on 24 fresh networks at 5,000 tx/s without reads, in turn, with the same seed and moment for each pair. The p99 is over the 6 s around the freeze.

| Release | Median p99, ms | Range | Slower in |
| --- | --- | --- | --- |
| 0.3.0 | 1,175 | 1,047 to 2,095 | 9 pairs |
| 0.4.0 | 1,163 | 1,039 to 1,391 | 3 pairs |

In both, the usual cost is 120 to 175 ms in one block, whose shards the frozen nodes should have passed on. A frozen leader cost 220 to 350 ms. Our first suspect was the client's time to leave a frozen node, and that was a wrong guess.
The earlier run with 1,847 ms left no trace, so its own cause is unknown.

Freezes that follow one another do cost more. We froze a different three for 3 s in every 6.3 s, and the p99 was 1,951 ms in 0.3.0 and 2,063 in 0.4.0, in one run each.
In the four blocks that we traced, nodes that had just thawed had the block 0.35 to 0.55 s after the others, and no quorum could do without them.
By the code, `Pace.Woke` takes a freeze for a busy machine. The node then waits longer for shards and leaders, for up to 6 s. That is not mended.

## The failed reads

Each of the lab's callers stays with one node, dead or alive. `harbor-lab read` now counts failures by cause, and has 20 users read through the Go client beside the crowd. These are the five runs above that had reads.

| | Among 10 | Among 50 |
| --- | --- | --- |
| Share of the crowd's reads that failed | 12% | 21 to 27% |
| Of those, the node's port was closed | 79 to 83% | 71 to 75% |
| The node said `unavailable`, as one does while it catches up | 17 to 18% | 24 to 29% |
| The connection broke | Up to 3% | Up to 1% |
| Any other refusal, such as for memory | None | None |
| Reads through the client that failed | 0 of 5,350 | 0 of 7,107 |
| Their p99 | 57 to 73 ms | 443 to 711 ms |

A dead node fails every call at once, while a full one answers fewer than it is asked. That makes the share larger than that of the dead nodes.

## What changed

**The Go client made a storm of connections.** Go's transport dials once for each call that finds no connection with room, and then closes all but one. So a busy caller flooded every node that it turned to.
In a test, 800 calls that began together made 2,467 connections where eight were needed. With at most four dials at once they make 19. The price is that many calls to a distant dead node learn of it four at a time.

The lab's readers also queued for the lock of their one transport, and now have one for each node. Together, the two changes took 50 idle validators on four cores from 3,038 and 4,815 answered reads a second to 5,917.
The large runs above came before both, and were not repeated. The readers can now press harder, so the waits among 50 may be longer.

**A poll of an unknown transaction worked out the node's whole status,** to learn whether it had caught up. That held the engine twice, and decoded every validator's attendance.
Statuses were 7% of a profile among 50 validators, and four in five were for such polls. The poll now reads that one flag. The gain was not timed by itself.

## Tried and dropped: reads that give way to other processes

[Reads yield](reads-yield.md) only within their own process. We built a throttle that also sees a full host. It took the threads' wait for a core from Linux's `schedstat`, and weighed that by the time in which the engine had jobs.
Above a threshold, queries and polls fell to a floor, and then grew back. Ten validators had four cores, with `RATE=3000 READS=10000 SPAN=36`.

| Design | Runs | p99 of the worst phase, ms | Reads answered a second |
| --- | --- | --- | --- |
| No reads | 1 | 1,903 | |
| No such throttle | 8 | 2,015 to 5,439; median 3,167 | 4,297 to 5,727 |
| Jobs lose a tenth of the last 100 ms; a floor of 200 a second | 1 | 4,415 | 4,241 |
| A floor of 50, which grows eightfold in a second | 1 | 2,831 | 1,064 |
| A floor of 50, which grows a hundredfold | 4 | 1,919 to 3,407; median 2,823 | 1,377 to 2,605 |
| The same, but jobs lose a fifth of the last second | 3 | 1,847 to 3,135; median 2,543 | 4,894 to 6,144 |

The eager form with a floor of 50 cut the median wait by about 0.3 s. But it also struck on a host that was only 80% full, where blocks were on time. It answered 1,648 reads a second there in place of 3,755, and gained nothing.
The last form spared that host, but won only two of its three pairs, by less than the noise. Neither earns three new constants. A signal that also asks whether blocks are late might, if a minority cannot bend it.
