# A client of 0.4.0 gives a wrong debt after any pause or freeze under version 6

**Found by.** An independent tester (a model), whose report this is.

**Kind:** wrong answer. The fix's journal mentions it, but docs/known-issues.md does not.
**Promise:** docs/architecture.md: clients of older releases keep working.
**Trigger:** a pause of 12 s that has ended, and then 0.4.0's `loan show`.
**Got:** 1,000,000,144, which is past the limit, where the debt at the same block is 999,999,732. Exit 0. In `mixed-tour.py`, 0.4.0's `account show` also listed an officer's session that version 6 had ended.
**Cause:** the old client runs its own query, which reads neither `stopwatch` nor `stood-still`.
**Fix:** have nodes prove no such query to a client that does not name version 6, as daee5e44 does for heights.
**Repeats:** 2 of 2, and once with a freeze after a real upgrade. The control agrees.

**Open.** `bugs/run old-client-misstates-debt` shows it, and is expected to fail. No fix has been tried.
