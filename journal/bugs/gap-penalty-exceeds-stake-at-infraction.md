# A slash was computed on more stake than the validator ever had

Known from comparing the promises with the code, and shown on real processes by an independent tester (a model). **The behaviour stays, and the manual has changed.**

**How it showed.** A validator double-signed twice, with 1,400,000 behind it each time, but partly from other holders. The slash was computed on 1,800,000.

**Cause.** The sweep adds up each holder's peak over the proven offences.

**Why it stays.** No holder pays on more than it had at a real infraction, and none pays twice. Charging one height would let an offender choose who pays, by reporting the offence that suits it first. Rules 1 and 2 did that, and [it was a bug](../every-backer-pays.md).
A cap on the sum would make each backer's share depend on who else came and went.

**The manual** reads "stake at the infraction" for each holder, and now says that the sum can exceed the stake at any one height.
