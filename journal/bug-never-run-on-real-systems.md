# Five things had never been run

A model gathered them from [confinement](confining-a-node.md), [real power loss](real-power-loss.md) and [the penalty's bound](penalty-bound.md), and ran what one shared machine allows. No bug showed, and **four remain untested.**

| What | Outcome |
| --- | --- |
| The penalty's bound under a fault | It holds in the simulator with one of four validators down: the ban takes one or two blocks, and the slash five more. `TestThePenaltyBoundHoldsWhileAValidatorIsDown` keeps that. What a faulty leader, a flood or a frozen node adds is still unmeasured |
| Confinement on arm64 | The package's tests were built for arm64 and run under `qemu-aarch64`. That has no Landlock, so all six skipped. It shows only that the lack is noticed |
| The services under systemd | Not run. The machine does not run systemd, and virtual machines were not allowed |
| A remote signer under power loss | Not run, for want of virtual machines |
| A paged state for hours | Not run, for want of time |

[The manual](../docs/testing.md#not-tested) lists those four.
