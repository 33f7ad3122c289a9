# A validator that was 2 s late for a slot's reuse never got the old ledger's closings

**Found by.** An independent tester (a model), while testing [the earlier fix](slot-taken-before-closing.md).

**How it showed.** A launch took quill's slot in the block of its retirement. One of four validators was paused, or cut off, until 2 s after that block.
Its export never became `final`, so it could approve a successor only by force. The stated allowance was 10 s.

**Cause.** Each host stopped its old node as soon as that one held a quorum's closings, which took about a second. The earlier test has two validators, so its late one was needed for the quorum.

**Fix.** The old node runs until 10 s after its supervisor learned of the retirement, whatever it holds.
To end the wait once it holds every closing was rejected: that does not show that the others hold them.

**Test.** `TestAReusedSlotIsLeftToLateValidatorsAfterTheRetirement` failed before. It runs on a simulated clock; the case of four validators was run on real processes.

**Cost.** A ledger that takes a slot at its retirement starts 10 s later. One that takes it later does not wait.

**After a restart.** A supervisor that restarted within the 10 s waited only for a quorum, since the home keeps the retirement but not when it was learned.
Each supervisor now counts from its own first reading of it, which also makes up for the time that its node was down. So a launch within 10 s of a restart waits up to 10 s.
`TestAReusedSlotIsLeftToLateValidatorsThoughTheSupervisorRestarts` was expected to fail, and passes. That case was not run on real processes.

**Limits.** A validator that is down, or over 10 s late, [is still left out](slot-taken-before-closing.md).
