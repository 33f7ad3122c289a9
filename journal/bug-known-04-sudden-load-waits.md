# A sudden load on one core breaks the bound on waits

**Open.** It was known from [the random exam](random-exam.md#what-is-left), where about one seed in a hundred breaks Waits. This is the trace of seed 105, and other seeds have other causes.

**How it shows.** In `harbor-lab sim exam --random --seed 105`, 10 of one region's 319 transactions of the probe were late. One waited 3,024 ms, and may wait 2,378. An earlier build gave 2,931.

**Trace.** The seed's faults are not the cause: without any, one waits 3,086 ms. The probe raises the load from 1,000 to 8,000 tx/s on one core, and the adversary leads its second block.

| Block of the probe | 1 | 2, the adversary's | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Transactions | 3,100 | 1,200 | 7,300 | 10,750 | 13,800 | 7,700 |

The third block is exactly the window that holds until validators have seen more work, and that is less than the load. So over a second of load queues, and drains only as the window grows.
The bound allows for a faulty turn that a transaction meets, but not for the queue that an earlier one has left. That reading fits the figures, and no change to the window was run to prove it.

**What was tried.** The same burst kept the bound in three runs around an earlier turn of the adversary, and in ten short runs with other seeds. So did the seed with any one of five of its faults. It needs a rare order of events.
A larger first window would likely hide it, at the price of the [overload](overfull-machine.md) that the window guards against.

**Test.** `TestASuddenLoadOnOneCoreKeepsWaits` is expected to fail. It first played seed 105, which any change of the engine could have hidden. Now it freezes two leaders as a burst of 15,000 tx/s begins on one core,
and tries seeds in turn. Seven of its twelve break the bound, by up to 2.7 s in the three that were read. Their worst transactions came 2 s after the freeze and met no faulty turn, which fits the queue above.
