# Starved validators made no block, and an audit did not end

Three failures had been seen and not traced: [150 validators that showed no block in 48 s](../giving-way.md), [an audit that had not ended after five minutes](../three-failures-at-full-size.md),
and [tests that failed under load](flaky-slow-flushes.md#what-stays). A model repeated the first two. **It found a fault of the measuring script, which is fixed.**

**What ran.** `GOMAXPROCS=1 PLACEMENT=8 BLOCK_GAP=70ms scripts/three-regions.sh`, on three cores of a busy machine. With 30 validators, and twice with 60, every payment was saved and the audit passed.
Then came 100 validators, with a seventh of the processor that each of the 150 had.

| The process `regions` | Run | Outcome |
| --- | --- | --- |
| As it was | 1 | All was saved. The audit was stopped after two minutes, while it waited in the middle of a page of blocks |
| | 2 | No block in 160 s. A node had 58 of its 99 links, and the audit's connections timed out |
| | 3, without load | The first block came after 41 to 50 s. Links were whole after 78 s, and region A had sent 92,188 segments again |
| With priority, and three threads | 4, without load | A node had 97 links after 9 s, and the second block came within 34 s. Region A sent 2,064 segments again in 61 s |
| | 5 | All was saved, and the audit passed within 36 s |

**Cause.** One process carries every packet between the regions. It inherited `GOMAXPROCS=1`, and got only its share of the cores beside 300 others. So the network that it stood for was itself starved, and dials timed out.

**Fix.** The script gives that process the highest priority, and its own number of threads. The two were not tried apart. No test in CI shows it, since it takes root and a full machine.

**What this does not show.** The start of 150 left no logs, so it is only likely that it had this cause. The audit of five minutes ran on separate machines, without that process, and stays untraced.
By reading, each of its requests for a page ends within 20 s, but it may try every node in turn.

**The tests.** The three of `client` each passed ten runs under the race detector, on four cores that the simulator's tests also used. They are unchanged, and their one failure stays untraced. The TypeScript test was not repeated.
