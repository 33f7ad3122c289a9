# A test of the search for a node that is not halted wanted its answer within 200 ms

**Found by.** A model that ran the client's tests under the race detector on overloaded cores. `TestAHaltIsNotReportedBeforeEveryNodeIsAsked` failed in both of two runs, and in 1 of 32 under a lighter load.

**How it showed.** The send ended as undecided, with the other nodes' refusal as its cause.

**Cause.** The test was wrong. A sender takes a near node for down after 200 ms of silence, and reports a halt once every node that is up has refused. The one node that would take the payment had been sent it and was late, so "undecided" was true.

**Fix.** The test's sender starts every node with the 1.5 s that a distant one earns. It still demands that each of eight payments is saved. A longer stall can still fail it.

**Test.** The same. It passed 32 of 32 runs beside the old one's 31. With a sender that gives up after the five refusals, and so never asks the last node, it fails 4 of 4.

**Others.** Under overloads several times that of CI, three other tests failed once each. They led to a [fix in the client](slow-holder-outrun.md) and to [changed tests](flaky-lease-and-pool.md):

| Test | What it needed |
| --- | --- |
| `TestChainSentDuringAnOutageArrivesHeadFirst` | Its whole chain pooled within 30 s |
| `TestAReaderPassesATakeoverWithoutAHeightAfterTheLastBlockOfAnyNode` | By reading, that the node with the block answers before the lagging one's empty page |
| `TestANodeThatLacksARetiredLedgersLastBlocksPassesNothingOffAsFinal` | Four payments within a lease of 12 s, with the relays paused. Two other tests had 10 s for the same steps |
