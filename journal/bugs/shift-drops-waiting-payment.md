# A change of shift dropped transactions that waited for another

Found by an independent tester (a model), on real processes.

**How it showed.** A standby accepted a payment whose `after` it had not seen, and then went on shift. The predecessor was saved, and the payment expired.

**Cause.** An engine passed only its pool's ready entries to the next.

**Fix.** It passes the parked ones too, after the ready ones.

**Test.** `TestATransactionThatWaitsForAnotherOutlastsAChangeOfShift`.

**Cost and limits.** None.
