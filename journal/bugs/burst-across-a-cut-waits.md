# A burst across a cut, amid other faults, breaks the bound on waits

Known from [the random exam](../random-exam.md#what-is-left), as seed 11262. A model played it again, in the simulator only. **Open,** and no fix was tried.

**How it shows.** Fifteen validators have one core each, and one of them is the only way between two regions. The load jumps to 10,000 tx/s, while two links are thin, three lose packets, one validator freezes and one is killed.
Nine of one region's 841 transactions were late. One waited 3,470 ms, and may wait 2,903. An earlier build gave 10.7 s. Every transaction was saved.

| The same seed | The worst region's p99, ms | The bound |
| --- | --- | --- |
| With all faults | 5,215 | Broken |
| Without the cut | 1,895 | Kept |
| Without the burst | 1,903 | Kept |
| Without the thin links, the freeze, the kill or the loss, one at a time | 2,879 to 4,479 | Kept |

**Cause.** The long waits need both the cut and the burst. The busiest node then sends 26 Mbit/s, against 6 without the cut, and three rounds are lost. So it is probably the queue that those rounds leave, as in [a sudden load](known-04-sudden-load-waits.md).
That was not traced block by block. With the same faults at twice the scale, one of six other seeds broke the bound.

**Test.** `TestABurstAcrossACutKeepsWaits` is expected to fail. It plays that seed first.
