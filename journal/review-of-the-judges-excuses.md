# A second reader for the outside judge's excuses

[The independent check of release 0.4.0](independent-check.md#what-fired) explained away three alarms, and nobody else had looked at them. A model that wrote neither the judge nor that entry has now compared each with the manual.
This was by reading alone: the judge is not part of the project, and its records were not judged again.

| Excuse | Verdict |
| --- | --- |
| A standby answered from block 415, while its ledger had stood at 418 for 19 s | Within the promise, at its very edge. A node answers with evidence, at most 5 s old, [that it lacked no more than three blocks](../docs/consensus.md#when-a-node-is-cut-off). That counts blocks, so in a stall it does not bound an answer's age |
| `fee_too_low` for a sender that had funds by the time of the answer | Sound. A node refuses by its state when the call arrives, and the answer's height is taken later |
| A node that got late blocks through a follower said that it was catching up | Sound. A node must refuse when a block is overdue and it hears from no more than a third of the power |

## Fresh seeds

CI fixes its seeds, and keeps its devnets apart from heavy work, so that a result belongs to its commit. So fresh seeds were run beside it, on cores that devnets were using too.
The short tests of 21 packages that have property tests passed once with `RAPID_SEED=0`, and the audit passed 600 fresh random histories. [Whole lives](a-drawn-life.md) ran under the same load.
