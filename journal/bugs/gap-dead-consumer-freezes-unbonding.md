# One dead consumer holds every withdrawal

Known from comparing the promises with the code, and shown on real processes by an independent tester (a model). **The behaviour stays, and the manual has changed.**

**How it showed.** With one consumer's nodes down, a withdrawal still waited after six unbonding periods.

**Cause.** The horizon waits for every consumer that is not retired.

**Why it stays.** A ledger that is silent for ever cannot acknowledge. So either stake waits, or that ledger stops being a consumer without anyone having decided so. Harbor promises that withdrawals may be delayed and are never released early.
[The opposite bug](gap-stake-paid-without-acknowledgement.md) came from the timeout that ended this wait. A slow consumer delays nothing on a real network's defaults, since maturity is 16 days shorter than unbonding.

**The manual** says that validators end the wait by a vote. Their logs and alerts name the ledger and the command, over nine days before a withdrawal would be late.
