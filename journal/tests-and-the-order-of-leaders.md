# Tests that passed only with one order of leaders

A first state records its version of the rules, and the order of leaders is drawn from the hash of the genesis. So version 6, which at first changed no rule, gave every test other leaders. Eight failed.

Founding the tests' networks on version 5 would have kept the old draw, and hidden why. Seven were instead run on 16 networks that differ by one unit of funds.

| Test | Failed, of 16 | Why | Now |
| --- | --- | --- | --- |
| `TestAValidatorStaysLevelOnALinkThatItsPeersShare` | 7 | [A real bug](bug-thin-link-depends-on-leaders.md) | Runs on eight networks |
| `TestAValidatorCatchesUpOnALinkWithLittleToSpare` | 3 | The same | The same |
| `TestALongQueueStaysWithALateLeaderUntilItsNodeSkips` | 7 | The next round's leader also led the next block, and was rightly sent transactions for that | Starts at a height where it does not |
| `TestAValidatorThatWasNotNeededForASkipIsNotTakenForDead` | 11 | A bystander that collects skips speaks by passing on their certificate, which the test dropped | Lets that one message through |
| `TestAValidatorThatStillWaitsJoinsAThirdThatACollectorShowsIt` | 10 | It took a skip of the round before for the one that must not come | First lets those arrive |
| `TestADamagedPageIsFetchedFromPeersAndTheRestKept` | 5 | All pages were sound after the restart, so none had to be fetched | Damages two more stretches |
| `TestFastPathAfterAFullBlockABacklogBuriesNoLeader` | 2 | It called 2,247 forwards "sent again", though the next block took 2,519 | Allows no more forwards than that block took. That replaces both half the backlog and three times the block |

The last five then passed on all 16. The eighth was the expected failure for [old disks](bug-old-disks-vouch-for-each-other.md), whose one seed stopped showing the bug.
Any test that names a seed for its scene has that weakness at each new version of the rules.
