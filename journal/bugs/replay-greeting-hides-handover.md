# A validator that restarted under a lock on a handover vouched again

Found by an independent tester (a model), who was attacking [the fix for handovers](handover-leaves-stale-node.md).

**How it showed.** A validator with 45% of the power committed a block that changed the set, and was cut off with a neighbour. Both rightly refused queries. Then its node was restarted,
and for 5 s the neighbour gave a balance from block 212 while the ledger was at 317.

**Cause.** A status took its position from the disk, but its lock from the rules, which are at an older height while the log is replayed. So the greeting showed no lock, and the new link counted as proof.

**Fix.** A status also takes the lock from the signer's memory, as echoes and `Idle` did already. Peers then send no copy of that lock, which the node recalls by itself when it reaches the height.

**Test.** `TestValidatorsThatReplayTheirLogsStillOwnUpToAHandover` failed without the fix, at block 3 of 11.

**Cost.** None.

**What was left.** A validator with a program before 0.3.0 [still greets so](older-replay-hides-handover.md) while it replays.
