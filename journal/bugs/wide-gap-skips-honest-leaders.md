# A gap of 300 to 500 ms had honest leaders skipped

An independent tester (a model) found it. At 400 ms every first leader was skipped, and turns came at half their rate.

**Cause.** A leader could end a quick block just before the full one was due, and then waited a whole gap. Voters wait only one patience.

**Fix.** A leader ends no quick block unless a gap still fits before half a patience past the due time. Once the parent is final, the full block leaves by then, also if the leader has widened its gap.

**Not taken.** Adding the gap to the voters' leeway would stop them from measuring the pace. Sending the full block when due, whatever the gap, would break the promise of the gap at [both ends of a turn](blocks-closer-than-gap.md).

**Test.** `TestNoGapCostsATurn`. The old code made 10 to 14 turns of 20 at gaps of 300 to 450 ms.

**Cost.** With a gap of over 100 ms, a turn may have one quick block fewer.
