# A restart of one node reached the others at their next crash

Found by an independent tester (a model). The report was lost but for its name and a hint, so it was found again by reading.

**How it showed.** A bad program was named, and only one ledger's node was restarted, with `--ledger`. Another node was then killed, and stayed down.

**Cause.** [The earlier fix](failed-restart-spreads-at-crash.md) kept the old settings only for nodes that the restart had named.

**Fix.** Every node keeps what it runs on until a restart comes to it. At first [a release ended that too](upgrade-vote-passes-spared-node.md).

**Test.** `TestANodeThatARestartDidNotNameComesBackAsItWas` failed without the fix.

## After a reboot

A supervisor that started read the files as they were. So after a failed restart, a reboot gave every node what had just broken one.

**Fix.** A restart that fails writes `run/failed-restart.json`, with what was tried and what each later node still runs on. A supervisor that finds the same settings and programs starts those nodes as they were, and says so.
Any change of the files, and any `validator restart`, ends that.

| Option | Why not |
| --- | --- |
| Remember every partial restart | After a trial that went well, a stop and a start would silently change nothing |
| Go by the boot's id, to spare a deliberate stop and start | The same files have just failed, so nobody gains by it |

**Test.** `TestNodesThatAFailedRestartDidNotReachOutlastTheSupervisor` failed without the fix.

**Cost.** One file. A ledger that launches meanwhile has no earlier setup, so it gets the new one.
