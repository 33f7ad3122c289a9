# One freeze from any neighbour slowed all of a ledger's payments

Found by an independent tester (a model), by reading. Fixed, with no change to any block's result.

**Cause.** A ledger looks for bans only once it has had one. But any issuer can send any ledger a freeze, for nothing. From then on each payment in that ledger's own currency looked for three bans that could not exist.

**Fix.** A currency without an issuer is not looked up.

**Figures.** `BenchmarkPaymentBesideAForeignFreeze`, on a busy Intel Xeon (Emerald Rapids), old and new in turn. The noise is as large as the effect, so they show only its rough size.

| Code | Without a freeze, ns | With one, ns |
| --- | --- | --- |
| Before | 2,119, 2,375, 1,875 | 2,593, 2,247, 2,220 |
| After | 2,142, 2,035, 1,927 | 2,059, 1,947, 1,563 |
