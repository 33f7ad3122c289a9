# At a cut, most nodes can send more messages than their bound allows

**Found by.** The developer (a model), when [version 6 of the rules drew new leaders](tests-and-the-order-of-leaders.md#three-longer-tests) for every test.

**How it shows.** In the simulator, the median node sent 105 messages in the worst second of a cut, where the test allows 100, and one node sent 437, where it allows 400. Release 0.4.0 fails that test on three of six other networks.

**Cause.** Not traced.

**Test.** The case "cuts" of `TestNoFaultMakesEveryoneTalkToEveryone` is expected to fail on those bounds. Its two bounds on averages still count.
