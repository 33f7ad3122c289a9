# One genuine packet made a retired consumer delete evidence

**Found by.** An independent tester (a model), in the area `crosschain`.

**How it showed.** A consumer recorded evidence while its relays were down, and was retired. Somebody brought it the provider's newest packet. It made a hand-over, dropped the entry, and the offender was paid in full.

**Cause.** A consumer takes a horizon past an entry as proof that the provider has read it. That holds only while the consumer holds the horizon, and the packet that brings the retirement also brings a horizon that moved without it.

**Fix.** From version 4 of the rules a consumer drops nothing once it has applied a notice. No packet from after the retirement can come without that notice. A ledger on older rules is covered by its validators, which
[sign nothing once it is retired](retired-ledger-moves-under-takeover.md).

**Test.** `TestAHorizonThatMovedOnWithoutALedgerDeletesNoneOfItsReports`.

**Cost.** A retiring ledger's outbox only grows, for at most one `trust_period`.
