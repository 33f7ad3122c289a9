# A report of downtime was charged or excused by the order of the proofs

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** Further evidence against a banned validator arrived a block before a report of its downtime. The ban's slash rose to 150,000, so the report's 120,000 should have been excused. Both were collected. A few blocks later, the same report cost nothing.

**Cause.** The report was weighed against the heaviest single proof, while only the sweep could find the sum of the holders' peaks. [An earlier fix](raise-under-way-excuses-nothing.md) had left that as a limit.

**Fix.** Under version 6 of the rules, a report that comes while such a sweep waits is kept, and weighed in the block after that sweep. It holds the horizon meanwhile. Waiting until the penalty is settled was the simpler rule, but an offender could then put its downtime off by confessing one height every five blocks. The model of stake and the audit follow the new rule.

**Test.** `TestDowntimeIsWeighedAgainstTheSumOfThePeaksThatASweepHasYetToFind`, which also shows that a graver outage is still charged, and `TestTheModelPunishesGraverDowntimeAfterTheRaise`.

**Cost.** Such a penalty begins about six blocks later.
