# The audit passes a penalty for downtime that comes a few blocks late

Known from reading, since [the fix for later sweeps](audit-waits-for-later-sweeps.md). A model showed it in the harness. **Open.** It is a gap in a checker: no network is known to be late.

**How it shows.** A banned validator's downtime must be weighed in the block after the ban's sweep ends. A doctored record ends with that block, and lacks the penalty. The audit finds nothing. It does demand the penalty once the sweep's deadline has passed.

**Cause.** A sweep's end leaves no event, so the audit allows for the slowest one.

| Option, weighed by reasoning | Why not |
| --- | --- |
| Work out the sweep's end from the provider's budget of work | The audit would share that rule with the node, and a mistake in it would be made only once |
| An event at a sweep's end | It changes blocks' results only to serve a checker, and a late provider would emit it late |

A window of downtime that ends later than it could have goes unseen too, and has no test.

**Test.** `TestDowntimeThatIsWeighedLateIsCaught` is expected to fail.
