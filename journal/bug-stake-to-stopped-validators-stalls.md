# The provider stood still just after it moved to new rules

Found by an independent tester (a model), in the area of the operator's tools, once, in a random upgrade.

**How it showed.** The validators that were still on 0.2.0 had stopped at the move to rules 4. Delegations to them then took the others below two thirds, and the provider stood for a minute, until one more upgraded.

**Cause.** It is the fault assumption, and no fault of the move. With four equal validators, three upgraded and 60% more stake for the fourth, the provider stopped. It stopped just so with all four on this release and the fourth shut down. Both times it went on once the fourth ran.

**Why nothing changed.** A wider margin for the move would only raise the delegation that it takes, and would let a smaller minority keep a ledger on rules with known bugs. The changelog now says to upgrade the rest at once.
