# After a failed restart, any other node that crashed came back on the bad configuration

Suspected by an independent tester (a model), in the area of the operator's tools, and then shown on the real programs by the test below.

**How it showed.** A restart with a `data` that cannot be made stopped at the provider's node, as it should. A consumer's node was then killed, and stayed down.

**Cause.** The supervisor stored the new configuration and programs for all nodes before the first was back.

**Fix.** Each node keeps what it runs on until the restart comes to it, or it is held and released. Going back for all was not chosen: nodes that did restart may have written data that the old program cannot open.

**Test.** `TestANodeThatAFailedRestartDidNotReachComesBackAsItWas`.

**Cost.** None.
