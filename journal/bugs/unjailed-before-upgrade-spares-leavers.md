# The provider kept the window of a validator that was unjailed before rules 4

**Found by.** An independent tester (a model), who tried the newest fixes to penalties across an upgrade.

**How it showed.** A validator was jailed under 0.2.0, and unjailed while it had too little stake for a seat. After the upgrade, stake seated it while its provider node was down.
With a window of 120 the slash came after 244 blocks, and Alice, who left after 60, lost nothing. The audit passed.

**Cause.** [The fix for a relapse](relapse-after-jail-spares-leavers.md) told the consumers at the first seat after an unjailing, but told the provider's own attendance only at the unjailing, which under earlier rules notes nothing.

**Fix** (rules 4, `provider/seats.go`). That first seat notes the return for the provider too. The note at the unjailing stays, for the last validator, which keeps its seat in jail. The audit works out the same return from the unjailing and the sets.

**Tests.** `TestAReturnDropsTheWindowOfAValidatorThatWasUnjailedUnderEarlierRules` failed for the provider. `TestTheAuditFollowsAReturnFromAnUnjailingUnderEarlierRules` fails without the audit's change, though only since its old window is half full.
In the tester's script the slash now comes after 126 blocks, and both holders pay.

**Cost, and limits.** One write at such a seating. A validator that was both unjailed and seated under earlier rules keeps its old window, on every ledger.
