# A vote for a longer period started a retirement's wait afresh

Found by an independent tester (a model), in the area of stake.

## How it showed

`clock_allowance` went from 2 s to 2.1 s, three seconds before a retirement. The retirement moved by 24 s. On a real network each such vote could add six days.

## The cause

`ChangePeriods` counted the whole new hold from the vote, and not from the notice.

## The fix

From version 4 of the rules a notice starts a `countdown`, in a new collection. It has the longest value of each of the three periods since, and the point at which their sum ends.
A vote adds only what a period exceeds its longest value by.

| Option | Why not |
| --- | --- |
| Ignore longer periods | A notice and a longer `trust_period` can share a block, and the consumer then uses the longer one |
| Add the net change | A longer lease could hide behind a shorter `maturity_period` |
| Add each period's growth over its last value | Votes down and up again would add to the wait each time |

The audit now requires the longest of each period, where it used to require only those at the notice.

## Tests

`TestAVoteAddsToARetirementOnlyWhatItsLongestPeriodsHaveGrown` fails in all four cases without the fix. `TestARetirementThatIgnoresAVoteIsCaught` holds the audit to it.
`TestALongerTrustPeriodPutsOffARetirementThatIsUnderWay` pinned the restart. It now counts from the notice, and keeps its old assertion for version 3.

## The cost

One small entry for each retiring consumer. For a notice from before version 4, the periods at the first later vote stand in for the longest.
