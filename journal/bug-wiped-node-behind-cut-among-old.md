# A wiped validator waits for an older program that it cannot reach

**Open.** Found by an independent tester (a model), who was testing the fixes for starting and returning. A regression, from [rule R4](lost-disks.md).

**How it shows.** Two of four validators have upgraded. One of those loses its disk, and has no link to one that has not. It follows blocks, but neither signs nor answers until the link is back or the other upgrades.

**Cause.** R4 needs all three others, and an older program answers no roll call.

**What was weighed.** Dropping R4 while a peer is older would bring back [a fork](bug-gap-two-lost-disks-fork.md), which is worse than one validator that waits. A carrier's own word for the older
program is unsigned, so one liar could supply a quorum. Neither was run.

**What changed.** The status used to speak of the loss only on a stalled ledger. It now does so after four seconds of blocks too, and names who has not answered: `TestAWipedValidatorSaysForWhomItWaitsWhileBlocksGoOn`.

**Test.** `TestAWipedValidatorThatIsCutFromAnOlderProgramSignsAgain` is expected to fail.
