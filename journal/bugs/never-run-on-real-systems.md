# Five things had never been run

A model gathered them from [confinement](../confining-a-node.md), [real power loss](../real-power-loss.md) and [the penalty's bound](../penalty-bound.md), and ran what one shared machine allows. No bug showed, and **three remain untested.**

| What | Outcome |
| --- | --- |
| The penalty's bound under a fault | It holds in the simulator with one of four validators down: the ban takes one or two blocks, and the slash five more. `TestThePenaltyBoundHoldsWhileAValidatorIsDown` keeps that. What a faulty leader, a flood or a frozen node adds is still unmeasured |
| Confinement on arm64 | The package's tests were built for arm64 and run under `qemu-aarch64`. That has no Landlock, so all six skipped. It shows only that the lack is noticed |
| The services under systemd | Not run. The machine does not run systemd, and virtual machines were not allowed |
| A remote signer under power loss | Held, with a stand-in for the power cut. See below |
| A paged state for hours | Not run, for want of time |

[The manual](../../docs/testing.md#not-tested) lists those three.

**Remote signers.** An independent tester (a model) put each home on an ext4 image of its own. A power cut stops the machine's processes, shuts its file system down without flushing, kills them and mounts it again. A renamed mark of the boot stands in for the reboot.
Another model ran that with four remote signers and quick blocks for 100 s: 11 crashes of a signer, 5 of a host and one of many machines at once. In all, 25 cuts lost an unflushed canary.
The tester's checker found every promise kept over 6,315 saved transactions and 2,045 blocks, and nobody was punished. That is one run. It does not test a disk's own cache, and nobody checked that it would catch a signer which left out a flush.
