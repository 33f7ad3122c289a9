# Holders who left during an outage paid nothing for it

**Found** by an independent tester (a model), in the area `known`: the manual admitted it, and Harbor is to charge the stake at the infraction.

**How it showed.** Alice backed a validator through 80 blocks of a window of 100, undelegated, and lost 0 of 200,000 to a slash of 10%, though her stake was still liable.
With the default window anyone who watches has a day to leave. Redelegating did the same.

**Cause.** A report has the P of its window's first block and of its last, and the provider charged only the last.

**Fix** (rules 4, `provider/downtime.go`). A report proves both, and the peak rule does the rest: each holder pays once, on the larger of its two stakes.

- A first P that is no longer liable is raised to the lowest that is. Otherwise a window longer than the unbonding period, as a paused one can be, would charge no leaver.
- It is left out if the validator had no seat there.
- The first P is charged even when the last is a duplicate, since two ledgers' windows can end together and begin apart.

Charging every P of the window was the other choice. That is up to 86,400 recorded heights for one report, or a second kind of proof in the sweep, the audit and the model. It would add only
holders who joined a validator that was already down and left again before the report. They still pay nothing.

**Tests.** `TestHoldersWhoLeaveDuringAnOutagePayForIt` plays an undelegation, a redelegation and a newcomer, on the provider and on a consumer, under rules 3 and 4.
`TestAWindowThatBeganBelowTheHorizonChargesAllWhoAreStillLiable` has the long window. The cross-chain model demands the exact second height. So does the audit for a consumer's report, unless a penalty may have held the horizon.
The provider's own windows leave no report, so there the audit and the simulator [replay the attendance](audit-lax-on-own-downtime.md). Both tests fail on the code before the fix.

**Cost.** One more look-up of a set and one more recorded height for a report. A penalty's `provider_height` is now the earlier of the two where the stake was the same at both.

The window's very first P proved too early: [the earlier P now lies a tenth of the way in](leaver-pays-for-later-outage.md).
