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

## The second fix

That fix took a stayer's closing for proof that the stayer had the leaver's. Reading, by a tester (a model) and by us, found three cases in which it is none:
the leavers are a quorum by themselves, a broken link loses the answer, or the stayer's closing came through another leaver.

**Fix.** The leaver now needs an acknowledgement, made of the two messages that there were. Once a second a node sends the seats' closings to the next peer, and asks for them back.
A validator that returns them all is a *holder*, and is not asked again. Holders are kept by name in `closings`, and are forgotten when the node first signs its own ([later](last-holder-leaves-with-closings.md), at any new closing of a seat).
A leaver is safe once a holder stays. A quorum's closings do only if none of the ledger's last validators stays ([later](leaver-never-safe-after-stayers-failover.md), with its key).

**Tests.** `TestLeaversThatAreAQuorumWaitForAValidatorThatStays` and `TestAnAnsweringClosingThatABrokenLinkLosesIsSentAgain` were expected to fail, and pass.
`TestAClosingThatComesThroughAnotherValidatorDoesNotShowWhatItsSignerHolds` is new. On real processes three of four left while the fourth's node was held. None was called safe until its release, all were within 4 s of it, and the export was `final`.

The first fix had also weakened `TestALeaverWaitsForARetiredNodeThatMayYetAnswerAndClose`, as a tester (a model) found: it passed with the check of the node's own closing taken out. The case "only a stayer has closed" fails then.

**Cost.** Each pair of validators exchanges all closings once more, at one peer a second. A leaver waits while every stayer's node of that ledger is down or behind, even if a quorum has closed it.

**Limits.** A holder writes the closings to its disk within a second, [whether or not it knows of the retirement](untold-holder-forgets-closings.md). One that crashes sooner, has a full disk or lies does not have them. The leaver's `data/` still does.
