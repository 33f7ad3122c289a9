# `history` listed a deposit that a forced takeover had undone

Found by an independent tester (a model), in the area of takeovers.

**How it showed.** After a forced takeover, the old ledger's history listed an undone deposit like any other.

**Cause.** A history never asked the provider where its ledger was handed over.

**Fix.** It fails in place of the first undone entry. The first fix [checked only at the start](history-lists-what-was-undone-meanwhile.md), and the second [can be slow](history-asks-at-each-page.md).

**Test.** `TestAHistoryEndsAtTheFirstEntryThatATakeoverHasUndone` failed before.
