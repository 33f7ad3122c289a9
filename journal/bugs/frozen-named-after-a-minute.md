# A validator that froze during a stall was named only after a minute

Known from [a review](../skip-storms.md#what-a-review-found). **It no longer happens:** [a later fix](known-25-naming-the-down.md) had cured it, but was measured only in the engine's harness. A model has now measured it on real processes.

A devnet of 40 validators and no consumer ran on three cores of a busy machine. `harbor-lab fault pause` froze three groups, 20 s apart. Every live node's `GetStatus` was read until it named exactly the frozen.

| Frozen | The ledger | Named by every live node after |
| --- | --- | --- |
| 14 | Stops | 8.9 s |
| 3 more | Has been stalled for half a minute | 10.0 s |
| 13 more | Has under a third left | 9.6 s |

The manual promises 15 s. This is one run, and 150 real validators were not tried. `TestAStallNamesInTimeHoweverManyFreezeAndWhenever` holds the bound in CI. Nothing was changed.
