# An outage of the relays alone retired a healthy consumer

Known from comparing the promises with the code, and shown on real processes by an independent tester (a model). **The behaviour stays, and the manual has changed.**

**How it showed.** With relays down for longer than `maturity_period` + `retire_after`, a consumer whose nodes never failed was retired for good. The manual said that relays can only delay.

**Cause.** The provider cannot tell a dead consumer from dead relays, and a notice stands even if the acknowledgements then come.

**Why it stays.** That is what a timeout means. A notice cannot be withdrawn, since the consumer may already have acted on it by returning transfers. `retire_after` is now [`never` by default](gap-stake-paid-without-acknowledgement.md), so only a network that sets it is hit.

**The manual** names this among the delays that do lasting harm.
