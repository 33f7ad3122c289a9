# No rule can find the onset of an outage from before version 4

From version 4 of the rules, a holder who leaves during a validator's outage still pays its share of the penalty. The outage begins at its *onset*:
the first miss after all that the validator attended in the first tenth of the window. An outage that began under earlier rules
[spares a holder who left before the upgrade](bugs/cutoff-in-pause-spares-leavers.md). That was listed as an open bug. It is a limit, and this is why.

## The proof

Take a window of 100 blocks and a slash of 1%. A validator misses three blocks, and Alice then undelegates 2,000. The validator signs one more block, and no other.

| History | The block that it signs | The onset | Alice owes under version 4 |
| --- | --- | --- | --- |
| 1 | In the window's first tenth | After she left | 0 |
| 2 | Later | Before she left | 20 |

Earlier rules stored how many blocks of a window were attended, and not which. Play both histories under version 3, and upgrade 40 blocks in.
The provider's records of stake and attendance are then the same in both, byte for byte. `TestEarlierRulesKeepTheSameRecordsOfOutagesWithDifferentOnsets` checks that, and both debts.

A rule sees only the state and the blocks that follow, since a node may have pruned older blocks or started from a snapshot. So it charges Alice the same in both histories.
It must either wrong her in the first or spare her in the second.

## The choice

It spares her. That is what the rules in force promised when she left, and no penalty may fall on the innocent.

The proof does not cover a window in which the validator attended nothing at all. A fix for just those was tried, and undone:
earlier rules did not store where a window had paused either, so it charged a holder who had left a healthy validator.

The limit ends by itself. It touches only a window that was open when its ledger moved to version 4, and only holders who had left by then.
The validator itself pays in full. The test that was expected to fail now holds the rules to this choice, as
`TestAnOutageIsChargedFromItsNextSeatOnlyIfThatCameUnderRulesThatKeepOnsets`.
