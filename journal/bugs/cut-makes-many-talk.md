# At a cut, most nodes could send more messages than their bound allows

**Found by.** The developer (a model), when [version 6 of the rules drew new leaders](../tests-and-the-order-of-leaders.md#three-longer-tests) for every test.

**How it showed.** In the simulator, the median node sent 105 messages in the worst second of a cut, where the test allows 100, and one node sent 437, where it allows 400.

**Cause and fix.** Nodes repeated questions that were unanswered, and each peer answered with a certificate. [Both have ended](../lateness-makes-no-traffic.md), and the figures were then 89 and 336. The share of each was not measured.

**Test.** The case "cuts" of `TestNoFaultMakesEveryoneTalkToEveryone`, with its old bounds.
