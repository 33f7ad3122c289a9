# Evidence of a double-sign in a long halt was too old long before `unbonding_period`

Found by an independent tester (a model). **Open in part:** evidence that only an outside witness holds.

**How it showed.** A consumer's relays were down for a whole `unbonding_period`. A validator double-signed there, and the nodes were restarted. Once the relays were back, evidence that was 19 s old was refused as too old, and the offender was paid.

**Cause.** There are two. Nodes held what they had detected only in memory, and a halted ledger records nothing in a block. And the horizon counts `unbonding_period` from the offence's P, so after a long halt only `maturity_period` is left.

**Fix.** A node now writes what it detects to `evidence/`, and gives it to its relays after a restart. They bring it before the acknowledgement that could move the horizon.

**What is left.** A witness that shows the votes to no node still has only the rest of that period. A vote has no time, so no rule can count from the signing. The provider could hold the horizon for a whole `unbonding_period` after each halt.
That was designed and not built. The provider reads too few headers to tell a halt from a quiet ledger, so it needs a new kind of report. And it would break the published bound on a withdrawal, since a consumer that resumed would hold stake for longer than a dead one.

**The attempt.** A consumer knows when it has halted, so it can wait an `unbonding_period` before it acknowledges the updates with which it resumes. That took three lines, where `retire_after` is `never`, and the test below then passed.
But the provider took the healthy consumer for a dead one: it set the `vote_by` that tells validators to retire it. With `retire_after` it would retire it unasked. And every outage of the relays that halts a ledger would hold all withdrawals for 16 more days.
So it was left out. It needs the provider to know of the wait, and to leave it out of both deadlines.

**Tests.** `TestEvidenceThatANodeHasKeptGoesToItsRelaysAfterARestart` covers the reading, and the tester's script covered the writing on real processes. `TestAWitnessHasAWholeUnbondingPeriodToReportAnOffenceLateInAHalt` is expected to fail.

**Cost.** One flushed file for each double-sign that a node sees.
