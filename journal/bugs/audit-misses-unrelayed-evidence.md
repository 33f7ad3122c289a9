# The audit did not notice evidence that never reached the provider

**Found by.** It was a known issue without a test.

**How it showed.** A consumer saved evidence while its relays were cut. The offender was never punished, and the audit passed.

**Cause.** The audit gathered proofs only from the provider's blocks.

**Fix.** It now looks at the evidence in each consumer block whose outbox the provider has not been shown, unless the offender is banned.

| The offender's stake at that height | The audit |
| --- | --- |
| Is no longer liable, which takes a retirement | Names the evidence in its report, under `escapes` |
| Is liable, and the provider is a minute past that block | Stops, and asks for a relay. That is no violation, since the promise holds once a relay is up |
| Is liable, and the block is younger | Passes, since the evidence may be on its way |

The minute is a new threshold, twice a relay's longest pause. No block shows whether a relay is up, so nothing else tells late from lost.

**Wrong guess.** The first row was a violation at first. `TestRandomHistoriesRaiseNoFalseAlarm` then found a correct network that failed, whose relays were cut until its ledger was retired.

**Test.** `TestEvidenceThatNoRelayBringsIsNoticed`, which got no error before the fix. It runs the real ledgers in one process; the case was not run on a devnet.

**Two flaws in the fix,** which an independent tester (a model) found by reading. Asking for a relay ended the audit at once, and could hide a violation, so it now comes after every other check.
And an outage of the provider used up the minute, so the provider's longest gap between blocks no longer counts. `TestEvidenceThatNoRelayBringsHidesNoViolation` and a new case of the test above failed before.

**What is left.** The audit cannot tell faulty relays from an outage that outlasted a retirement, so it only names both.

**Two more kinds.** It overlooked a report of downtime that was never relayed, and further evidence against one who is banned. Both now ask for a relay too, while the provider still reads that ledger's outbox.
Whatever a block adds to the outbox beyond its evidence is about downtime. Evidence against a banned validator counts unless the provider was shown a proof at the same P.
`TestAReportOfDowntimeThatNoRelayBringsIsNoticed` and `TestGraverEvidenceThatNoRelayBringsIsNoticed` failed before. `TestEvidenceThatTheProviderHasFromElsewhereNeedsNoRelay` guards the exception.

A header does not say whom a report of downtime is about. So the audit asks for a relay even if the report would change nothing, and does not name one under `escapes` once a retired ledger's signers are no longer liable.
