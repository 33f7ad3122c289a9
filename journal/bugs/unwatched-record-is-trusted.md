# Two records that nothing had watched were trusted

**Found by.** An independent tester (a model), by reading [the rule for unwatched records](../sealed-records.md), and shown in tests. No fork was run.

**How it showed.** A file system is rolled back, and the validator starts in a new container, which has no memo. The signer should doubt its record. It did not in two cases:

| Case | Cause | Fix |
| --- | --- | --- |
| The operator runs `validator abandon` before the start | That wrote the record, and so a new memo and seal. They then vouched for the time before | The command marks the doubt that its write would hide |
| The snapshot is from before the upgrade, when operators are likeliest to take one | Release 0.5.0 names no run, and neither did an operator's word, which must hold without a memo | That word now leaves `run-next`. A record that names no run is trusted only with its memo |

**Cost.** Going from 0.5.0 in a new container counts as a reboot, as each later start there does. A planned restart keeps its memo, and so costs nothing.

**Not changed.** A record of 0.5.0 has no seal, and is trusted without one. To doubt it would stop a network whose upgrade one validator misses. So the original of a home that was moved by reflink under 0.5.0 is as exposed as it was then.

**Tests.** `TestAbandoningABlockEndsNoDoubt` and `TestASnapshotFromBeforeTheUpgradeIsDoubtedInANewContainer`, which both failed before.
