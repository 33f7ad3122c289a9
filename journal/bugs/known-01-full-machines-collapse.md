# Full machines lose their pace instead of shedding load

**Closed** by [congestion control](../congestion-control.md), which also says what is left among 150 validators. The rest of this entry is as it was written.

**Open.** It was known from [overfull machines](../overfull-machine.md#the-same-collapse-on-separate-machines), where 150 validators saved about a third of their load, at 0.07 to 0.2 blocks a second.

**How it shows.** In the simulator, 15 validators pay the costs of 150, on 0.12 of a core each. They carry 500 tx/s at a block a second. Offered 10,000, they should refuse the excess and keep that pace.
With each of twelve seeds they made 0.08 to 0.42 blocks a second, and saved less than before.

**Cause.** As measured on machines: the offers count a node's jobs and not its messages, leaders' duties fall on the few large validators that every quorum needs, and a late round [costs skips from all to all](known-02-skip-storms.md).
The simulator's runs were not traced.

**What was tried.** That entry lists five changes, of which two were kept. They eased it. No further cure was built.

**Test.** `TestFullMachinesShedLoadAndKeepTheirPace` is expected to fail.
