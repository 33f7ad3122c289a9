# The provider stood still just after it moved to new rules

Found by an independent tester (a model), in the area of the operator's tools, once, in a random upgrade.

**How it showed.** The validators that were still on 0.2.0 had stopped at the move to rules 4. Delegations to them then took the others below two thirds, and the provider stood for a minute, until one more upgraded.

**Cause.** It is the fault assumption, and no fault of the move. With four equal validators, three upgraded and 60% more stake for the fourth, the provider stopped. It stopped just so with all four on this release and the fourth shut down. Both times it went on once the fourth ran.

**Why nothing changed.** A wider margin for the move would only raise the delegation that it takes, and would let a smaller minority keep a ledger on rules with known bugs. The changelog now says to upgrade the rest at once.

## Why no rule mends it

A model later weighed giving a validator new power only after it has attended. Take two runs in which a validator attends, and then gets stake that takes it to a third. In one it goes on, and in the other it stops just then.
The blocks are the same up to the change of the set, so any rule either seats it in both or in neither. If in neither, power no longer follows stake. If in both, the second ledger waits, since a smaller quorum could fork it.

Such a rule would thus only help against a validator that had stopped earlier, and would let leaders delay a rival's power by leaving it out. It was not built, and nothing was run.
No promise is broken: a ledger makes progress only while over two thirds of its power is up.
