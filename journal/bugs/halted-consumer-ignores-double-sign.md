# A halted consumer did not report a double-sign in an old round

**Found by.** An independent tester (a model), in the area `crosschain`.

**How it showed.** Restarts had taken a halted consumer to round 12. Two conflicting prepares of round 0 reached three nodes, and none reported them, though the provider took the same votes from a file.

**Cause.** A tally drops votes from more than four rounds back, to bound its memory, and conflicts went with them.

**Fix.** For such rounds it keeps each signer's last vote of each kind, unchecked, and compares the next with it. These count toward no certificate. One conviction ends that watch, and bad signatures use up the same four checks as elsewhere, so old rounds cannot be used to buy checks.

Having the lab sign at the present round, the other suggestion, would only have hidden the gap.

**Tests.** `TestADoubleSignInARoundThatIsNoLongerKeptIsNoticed` and `TestOldRoundsCostOnePairOfChecksForEachSignerAndKind`.

**Cost.** At most one vote for each signer and kind at each watched height, and nothing at a height of five rounds or fewer. Bounds remain, and the promise states them: eight heights back, and in an old round both votes must come late, from the signer's own link, with no other of that kind between them. [A later fix](old-votes-forgotten.md) lifted most of that.
