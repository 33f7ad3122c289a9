# `events --since` needed the nodes of a retired ledger that never had the name

Found by an independent tester (a model).

**How it showed.** Quill was taken over by second, and that by third. With second's nodes gone, `events --ledger third --since` an early date failed. So did `history`.

**Cause.** The search for the name's first holder asked each predecessor's own nodes when it had begun, whatever its name.

**Fix.** The search follows the provider's records. It asks a retired ledger's nodes only on meeting an earlier holder of the name. TypeScript has no such search.

**Test.** `TestAPeriodNeedsNoNodeOfAPredecessorThatNeverHadTheName` failed before.

**Cost.** If the period begins before the ledger did, the provider is asked about every predecessor.
