# Tests and bounds that had been eased

A review of the history listed changes that had made a test or a promise easier. Each was looked at again.

| What had been eased | Now |
| --- | --- |
| A client kept a proof of standing for 10 s, where it had believed the horizon for 5 | 5 s in both clients. It costs a busy reader twice as many proofs, and with blocks over 2.5 s apart a reader waits for one more often |
| A halt could finalize two quick blocks, and not one | Stays. [A locked child cannot be refused](bugs/gap-halted-consumer-saves-late.md) any more than its parent |
| `TestARetiredLedgerStaysReadableAcrossARestart` had a lease of 10 s | 3 s again |
| The simulator's check of fair turns excused thin uplinks | The excuse is gone |
| Two tests wait for a ledger's end before an export that must be final | Stays. The export waits only 10 s for the closings, so without that they would assert on the machine's speed |
| A validator with a new disk was expected not to recover in a halt after a failover | [Fixed](bugs/move-after-failover-never-resumes.md). On a retired ledger it still does not close, [for a reason](bugs/move-after-failover-never-closes.md) |
| An outage from before version 4 spares some holders | Stays, by [its proof](onsets-before-version-4.md). That leaves out a window without any attendance, for which a fix was tried and undone |
| A quorum that loses its records waits for an operator | Stays, by [its proof](bugs/new-disks-in-a-halt-with-votes.md#why-no-rule-mends-it). That does not cover a network which drops every vote and delivers every status. That case is an open bug again, with its expected failure |
