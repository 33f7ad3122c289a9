# The audit failed a provider that joined an excused outage of its own blocks

**Found by.** An independent tester (a model), while testing the fixes for excused reports.

**How it showed.** A validator was down on the provider, and its ban for double-signing came in the last block of that window. The outage was excused, and rightly joined the penalty that a consumer's larger report opened. Every audit from then on said "is recorded, which no new evidence proves".

**Cause.** The audit looked for a window of the provider's own only where a penalty was open or recorded it. An excused one leaves no event.

**Fix.** It also looks in the block after one in which a banned validator had a seat.

**Test.** `TestAnExcusedOutageOfTheProvidersOwnMayJoinALaterPenalty` failed with the same message before the fix.

**Cost.** One more window is checked for each ban.

**Limits.** The audit allows such a window to join, and does not demand it. A provider that forgot one would pass.
