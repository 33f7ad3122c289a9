# Looking up a transaction opened up to 1,700 files on a quick ledger

An independent tester (a model) found it. A stream that watched 1,000 ids was silent for 8 to 20 s.

**Cause.** `Find` kept the fingerprints of 256 blocks, and a transaction's two minutes have up to 6,000. Each search evicted its own entries.

**Fix.** The cache holds 256 turns of the most blocks, and is bounded in bytes.

**Test.** `TestASecondSearchOfAQuickLedgerOpensNoFile`.

**Cost.** The cache can reach 64 MiB at any load. Before, only full blocks took it that far, and up to twice as far.
