# An old set that had lost its disks vouched for its own old state

It was known from earlier reading, and is shown in the simulator.

**How it showed.** Four founders lost their seats, and later their disks. Cut off from the new set, and with a checkpoint that still named them, they cleared each other to sign at height 1 again.
Three lost disks of four did the same in the present set: they answered from the fourth's block 3, when block 8 was final.

**Cause.** [Rule R4](../lost-disks.md) leaves out only the node itself. Its peers' empty disks still counted, and enough of them were a quorum. They already said `Lost`, but the restart rules did not listen.

**Fix.** Rule R5: at least a third of the power must be among the answers without knowing of a loss. That is the least group that shares a signer with every certificate.
It only takes permissions away, and never within the fault budget, where the intact are a quorum.

- A link's first status leaves before `Lost` can, so it counts only with the reply that follows. Its position is kept if the reply is of the same height, since a loss ends only with a block.
- A peer that recovers does not vouch for its earlier, lower answer.
- A roll call's `Answer` signs the loss too, or a carrier could hide it.

| Option | A quorum is wiped, and the rest are behind | A validator with 70% is wiped | Verdict |
| --- | --- | --- | --- |
| Leave all wiped nodes out, and ask two thirds of the rest | Fork | Goes on | By reasoning. It leaves the fault |
| The intact must hold a third | Waits | Waits for its operator | Chosen. That validator can have finalized blocks alone |

**Wrong guess.** That three wiped founders of four would mislead a wiped newcomer. They did not, even before this fix: a node that [hears only wiped peers](thawed-node-believes-wiped-peer.md) is out of touch.
It took all four. That case stays in the test as a guard.

**Test.** `TestAnOldSetThatKnowsOfItsLossLeavesNobodyOnAnOldState` and `TestThreeLostDisksOfFourWaitForAnOperator` fail without the fix. Spin finds a fork without R5 in 2,118 states, and none with it in all 23,384.

**Cost.** If over two thirds of the power is wiped at once, operators must delete markers until a third counts as intact. The status says so. A peer's answer counts half a round trip later.

**What is left.** A node that lost its whole home, or runs an older program, cannot know it, and vouches like [a restored backup](two-restored-backups-fork.md).
