# A validator that relapsed soon after jail got a free window

**Found by.** An independent tester (a model), who tried the newest fixes to penalties.

**How it showed.** With `downtime_outcome = jail` and a window of 300, v3 was unjailed, signed a few blocks and died. Alice undelegated 150 blocks later. The slash came after 600 blocks, and she lost nothing. The audit passed.

**Cause.** A reported validator keeps its seat for a few more blocks, so it opens another window, which the jailing pauses. That window resumed after the unjailing and took up the new outage.
The provider dropped its report, because it spanned an unjailing. [An earlier entry](known-23-late-report-after-unjail.md) had guessed that such a window is always nearly full.

**Fix** (rules 4, `attendance/jail.go`). An unjailing drops the window, on every ledger. These are the very windows that the provider would not have counted, so no penalty is lost.
A consumer knew nothing of jail. The update that gives a validator its first seat after an unjailing now says so, in a notice that older releases pass over (`chain/returns.go`).

| Other rule | Why not |
| --- | --- |
| Judge a window's term by its onset | It misses an operator who unjails a node that is still down, and a window that was half full on another ledger |
| Open no window just after a report | It misses that other ledger too |
| Count a window that spans an unjailing | One stray miss after the return would jail the validator twice for one outage |
| A new field in the update | A consumer on an older release could not decode it, and would halt |

**The judges.** The audit and the stake model each work out the return from the unjailings and the sets, not from the notice, and refuse a consumer's report that spans one.

**Tests.** `TestAnOutageAfterJailHasAWindowOfItsOwn` failed in all five cases, and so did `TestOnlyTheFirstReturnAfterJailDropsAWindow`, which holds that a later pause drops nothing.
`TestTheAuditRefusesAWindowThatAConsumerKeptAcrossAnUnjailing` holds the audit.

**Cost, and limits.** At most four notices in an update, one record on each ledger for a validator that has been in jail, and one more read in each block for each open window.
A consumer keeps the old window unless both it and the provider are on rules 4 when the seat returns.
The provider kept its own [after an unjailing under earlier rules](unjailed-before-upgrade-spares-leavers.md).
