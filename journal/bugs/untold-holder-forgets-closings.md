# A validator that had not heard of a retirement forgot the closings that leavers had left with it

Found by an independent tester (a model), in the area of a ledger's end. With two leavers it was a regression of [the acknowledgement](leaver-safe-with-unheard-closing.md).

**How it showed.** A stayer's node of the provider was down over a retirement. Its node of the ledger showed the leavers' closings back, so they were safe to stop. After a clean restart of the stayer the export was not `final`.

**Cause.** The engine takes and returns closings at any time, but a validator's node wrote them to its disk only once it knew of the retirement.

**Fix.** That condition is gone. Closing the ledger and seeking closings have their own guards.

**Cost.** A validator's node takes its engine's lock twice more each second, as a follower did already.

**Test.** `TestANodeThatHasNotHeardOfTheRetirementKeepsTheClosingsThatItHolds` did not end before the fix. The tester's script passes, also with two leavers.
