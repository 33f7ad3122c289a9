# A backlog of fees took twice as long to share out as the manual said

Known from comparing the promises with the code, and shown on real processes by an independent tester (a model). **The behaviour stays, and the manual has changed.**

**How it showed.** After an outage of 40 s, one fee took 92 s to share out. One sentence of the manual said "about as long as the outage lasted", and another "15 s plus twice the time that the transfer took".

**Cause.** The code follows the second. For steady fees the ages run evenly from the outage's length to nothing, so twice their mean is that length, and the first sentence holds too. The tester paid one fee, at the start.

**Why it stays.** The doubling is what keeps stake from earning more by arriving just after an outage.

**The manual** now gives the rule, and both cases.
