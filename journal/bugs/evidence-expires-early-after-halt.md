# Evidence of a double-sign in a long halt was too old long before `unbonding_period`

Found by an independent tester (a model). Fixed under version 7 of the rules. **Open in part:** on a network that sets `retire_after`, or if the ledger is retired before it has acknowledged its resumption.

**How it showed.** A consumer's relays were down for a whole `unbonding_period`. A validator double-signed there, and the nodes were restarted. Once the relays were back, evidence that was 19 s old was refused as too old, and the offender was paid.

**Cause.** There are two. Nodes held what they had detected only in memory, and a halted ledger records nothing in a block. And the horizon counted `unbonding_period` from the offence's P, so after a long halt only `maturity_period` was left.
A vote has no time, so no rule can count from the signing.

**Fix.** A node writes what it detects to `evidence/`, and gives it to its relays after a restart. For evidence that only an outside witness holds, stake that left during a halt now counts its period from the P with which the consumer resumed.
A consumer acknowledges each P that has signed, so the provider sees a halt as one long step of that acknowledgement. `history/halts.go` records those steps. It needs no new report, and no change on a consumer.

| Attempt | Result |
| --- | --- |
| The consumer waits an `unbonding_period` before it acknowledges its resumption | Built under version 6. The provider took the healthy consumer for a dead one, and set the `vote_by` that tells validators to retire it |
| The provider counts from the first header with a new P, if the old P's lease had run out | Built, and two tests failed. Relays bring a header only with news, so the provider heard of the hand-over 28 s late, with the next acknowledgement. By the same cause it would take every launch for a halt |
| The consumer reports its halt in its outbox | Not built. It is exact, but the simulator, the audit and the scenarios all take an entry there for an accusation |
| Charge late evidence to the stake at the hand-over | Not built. It would slash holders who came after the offence, and spare those who had left |
| **The provider reads the halt from the acknowledgement** | Chosen. The acknowledgement itself is taken as before, so no deadline of the consumer's moves |

**Cost.** A withdrawal that began in a halt is later by up to the length of the outage. An earlier note here put that at 16 days for every halt, which holds only for the first attempt.
A consumer that resumes after a month thus holds stake for 21 days more, where it held it for 5, and a vote to retire it then no longer helps. A node also flushes one file for each double-sign that it sees.

**What is left.** With `retire_after`, a withdrawal has a published bound, and this wait could pass it. So it does not apply there. A ledger that is retired holds stake only for `trust_period` and `maturity_period` after the vote, as promised.
A step counts only if it is longer than 1/64 of `unbonding_period`, so that the provider keeps at most 64 for each consumer.

**Tests.** `TestAWitnessHasAWholeUnbondingPeriodToReportAnOffenceLateInAHalt` failed before, and others in its file cover the forecast, halts in a row and the move from version 6. The model of stake and the audit each have the rule in their own words.
`TestEvidenceThatANodeHasKeptGoesToItsRelaysAfterARestart` covers the reading of `evidence/`. `TestAWitnessHasThatPeriodAlsoWhereConsumersRetireUnasked` is expected to fail.
