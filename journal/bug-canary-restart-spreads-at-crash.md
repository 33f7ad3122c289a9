# A restart of one node reached the others at their next crash

Found by an independent tester (a model). The report was lost but for its name and a hint, so it was found again by reading.

**How it showed.** A bad program was named, and only one ledger's node was restarted, with `--ledger`. Another node was then killed, and stayed down.

**Cause.** [The earlier fix](bug-failed-restart-spreads-at-crash.md) kept the old settings only for nodes that the restart had named.

**Fix.** Every node keeps what it runs on until a restart comes to it. At first [a release ended that too](bug-upgrade-vote-passes-spared-node.md).

**Test.** `TestANodeThatARestartDidNotNameComesBackAsItWas` failed without the fix.

**What is left.** A supervisor that starts reads the files as they are, so after a reboot all nodes get the new settings. So does a ledger that launches meanwhile.
