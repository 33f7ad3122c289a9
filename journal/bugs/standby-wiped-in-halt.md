# A standby that was wiped during a halt could not take over

Found by an independent tester (a model). The report was lost but for its name and a hint, so it was found again by reading and by trial.

**How it showed.** A consumer stalled, and halted in round 3. A standby got a new disk, and then most of the stake. The ledger made the block that handed over, and no other. A halt in round 0 did not show it.

**Cause.** [Rule R7](moved-validators-never-resume-consumer.md) wants the others in no later round than the node. A standby is sent no certificates, so it stays in round 0, and stayed under R4.

**Fix.** A node without a seat has signed nothing at the open height, in any round. It could have signed at the next only if a block were final, and that takes a quorum's locks.
So a validator without a lock tells it that it is idle, and it takes that from any round. This is by reasoning; the Spin model has no standby in a halt.

A standby's status now shows the loss, once it is level with its peers and still has no height cleared. [Earlier tries](far-standby-never-recovers.md) advised deleting the marker, and this one does not.

**Test.** `TestAStandbyGetsOverALossInAHaltUnlessABlockMayBeFinal` failed without the fix, in all three cases.

**Cost.** `validator status` exits with 1 for such a standby.

**A halt that leaves locks** was listed as left over. The standby does wait there, and must: the locked block may be final, and it may have signed the next. But the wait ends by itself.
Once a quorum's votes arrive, that block becomes final in spite of the halt, and clears the standby. It did so in all 75 trials in the engine's harness: each choice of who had seen the prepare votes, with none or any one validator down.
`TestAStandbyGetsOverALossInAHaltThatLeftLocksOnceVotesArrive` keeps two such cases. No code changed for it.

A second host of a validator, which is also called a standby, is not affected: its record is with the remote signer. On real processes, four whose data had been wiped took over within 2.3 s, on a ledger that was running.

**What is left.** [New disks for those with seats](new-disks-in-a-halt-with-votes.md).
