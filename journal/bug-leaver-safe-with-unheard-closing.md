# A leaver was "safe to stop" though no validator that stays had its closing

**Found by.** An independent tester (a model), while testing the fixes for retired ledgers.

**How it showed.** Two of four validators left after a ledger's end. The other two had their nodes of it down around the retirement.
The leavers closed the ledger, read `retired, safe to stop`, and stopped. The export never became `final`, and `approve` refused a successor.

**Cause.** The supervisor asked only whether the node had tried to close. The node sent its closing once, to whoever was linked.

**Fix.** A leaver is safe once its node has the closing of a validator in the provider's present set, or a quorum's closings.
A node answers each closing that is new to it with its own, so the one that stays has it without asking.
To demand a quorum in every case was rejected: a ledger that can never be closed would hold every later leaver.

**The same function** took a node that had once crashed again and again for hopeless, though it had since recovered. One missed status then made it safe to stop, and let its old key go.
It now gives up on a node only while that is down. This was found by reading.

**Tests.** The case "no stayer has heard it" of `TestALeaverWaitsForARetiredNodeThatMayYetAnswerAndClose`, `TestAValidatorAnswersANewClosingWithItsOwn` and
`TestANodeThatRunsAgainAfterCrashesStillOwesItsClosing` failed before. The first test's cases of a closed ledger now hold a stayer's closing too.

**Cost.** One more small message for each pair of validators at a retirement. A leaver waits for as long as no validator that stays closes the ledger, unless a quorum has.

**Limits.** Leavers that make a quorum by themselves do not wait for those that stay. The answer is not acknowledged, so a link that breaks just then loses it.
In both cases the leavers' `data/` has the closings, and starting them again hands those on.
`TestLeaversThatAreAQuorumWaitForAValidatorThatStays` and `TestAnAnsweringClosingThatABrokenLinkLosesIsSentAgain` are expected to fail. Neither case was run on real processes.
A validator that stays asks its peers in turn, so a lost answer matters only if the leaver stops before it, or a peer that has its closing, is asked.
