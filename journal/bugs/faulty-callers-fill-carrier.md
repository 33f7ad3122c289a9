# Eight faulty callers could use up a carrier's roll calls

**Found by.** The developer (a model), as the cost of [calls through carriers](known-03-restart-behind-a-cut.md). It has been shown on engines in one process, and not on real ones.

**Cause.** A carrier has room for 16 calls in 2 s, two of each caller, and gave it to whoever came first. A validator that restarted behind a cut then got no answers, and did not sign.

**Fix.** Half of the room is for callers that have not been served lately. That lasts as long as it would take to serve the whole set there, so a faulty third can fill that half for only a third of the time.
A queue of callers would be fairer still, but would go on sending after the need had passed.

**Test.** `TestFaultyCallersDoNotUseUpACarriersRollCalls`.

**Cost.** Callers that repeat share four calls a second at a carrier, where they had eight.
