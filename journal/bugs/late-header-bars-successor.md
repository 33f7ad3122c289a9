# A header from after a ledger's end barred every successor

**Found by** an independent tester (a model), on real processes.

**How it showed.** A vote ended a ledger at block 0. A returning node's relay then brought header 20, and `consumer launch` refused every export.

**Cause.** The provider read a retired ledger's packets whatever its end, and the commands went by the height that it had read.

**Fix.** From version 6 of the rules the provider takes no packet above the end, and so no report from a block that does not count. Evidence of double-signing can still be sent by itself. The commands ignore what an older provider has read past the end.

**Test.** `TestTheProviderReadsNoBlockPastALedgersEnd`, which also shows the old result under version 5, and `TestAnExportFromBeforeTheFirstBlockBindsASuccessorToThatHeight`.

**Cost.** A new rule.
