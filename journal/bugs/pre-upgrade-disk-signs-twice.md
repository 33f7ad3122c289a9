# A disk from before release 0.4.0 signed twice, though `signed/` was deleted

Found by an independent tester (a model).

**How it showed.** A validator with 70% of the power fell back on a disk of release 0.3.0, and followed "Restore a backup". It signed other blocks at saved heights.

**Cause.** Such a disk has its votes in `data/`, and the import built a whole record from them. So deleting `signed/` did nothing.

**Fix.** An import puts the record under [R10](../rebooted-validators.md), as a reboot does. The node first catches up with its peers, finds its later votes there, and waits under R4.

| Other option, by reasoning | Why not |
| --- | --- |
| A command that marks every record as lost | It helps only an operator who knows to run it |
| Take every import for a copy | Each upgrade of a lone or large validator would need `validator moved` |

**Tests.** `TestVotesOfAnOlderReleaseVouchForNobody`, and those of R10.

**Cost.** If most validators upgrade from 0.3.0 at once while another is down, they wait for it or for `validator moved`.
