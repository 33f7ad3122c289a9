# Tests that passed only with one order of leaders

A first state records its version of the rules, and the order of leaders is drawn from the hash of the genesis. So version 6, which at first changed no rule, gave every test other leaders. Eight failed.

Founding the tests' networks on version 5 would have kept the old draw, and hidden why. Seven were instead run on 16 networks that differ by one unit of funds.

| Test | Failed, of 16 | Why | Now |
| --- | --- | --- | --- |
| `TestAValidatorStaysLevelOnALinkThatItsPeersShare` | 7 | [A real bug](bugs/thin-link-depends-on-leaders.md) | Runs on eight networks |
| `TestAValidatorCatchesUpOnALinkWithLittleToSpare` | 3 | The same | The same |
| `TestALongQueueStaysWithALateLeaderUntilItsNodeSkips` | 7 | The next round's leader also led the next block, and was rightly sent transactions for that | Starts at a height where it does not |
| `TestAValidatorThatWasNotNeededForASkipIsNotTakenForDead` | 11 | A bystander that collects skips speaks by passing on their certificate, which the test dropped | Lets that one message through |
| `TestAValidatorThatStillWaitsJoinsAThirdThatACollectorShowsIt` | 10 | It took a skip of the round before for the one that must not come | First lets those arrive |
| `TestADamagedPageIsFetchedFromPeersAndTheRestKept` | 5 | All pages were sound after the restart, so none had to be fetched | Damages two more stretches |
| `TestFastPathAfterAFullBlockABacklogBuriesNoLeader` | 2 | It called 2,247 forwards "sent again", though the next block took 2,519 | Allows no more forwards than that block took. That replaces both half the backlog and three times the block |

The last five then passed on all 16. The eighth was the expected failure for [old disks](bugs/old-disks-vouch-for-each-other.md), whose one seed stopped showing the bug.
Any test that names a seed for its scene has that weakness at each new version of the rules.

## Three longer tests

`-short` leaves these out, so they were found later. Each was run on release 0.4.0 with six other networks, to tell a regression from an old fault.

| Test | What the new leaders gave | Fails on 0.4.0, of 6 |
| --- | --- | --- |
| `TestAnOverloadedLedgerSavesWhatItsNodesAccept`, across a cut | 1 of 16 accepted payments expired. So [that bug](bugs/accepted-expires-after-cut.md) is not confined to the time before a cut is noticed | 1 |
| `TestFrozenLeadersInASuddenLoadKeepWaits` | A wait of 3,228 ms, where 2,787 are allowed. It is [the queue of a faulty turn](bugs/known-04-sudden-load-waits.md) by its scene, and was not traced | 1 |
| `TestNoFaultMakesEveryoneTalkToEveryone`, with cuts | [105 messages in a second](bugs/cut-makes-many-talk.md), where 100 are allowed | 3 |

All three keep their seeds and bounds, and are expected to fail. No fix has been tried.

## An independent check

Another tester (a model) read the first seven changes. It found that the two expected failures would hide a regression of any size, so each now also demands its bound on at least one network, as it did before.
It judged the backlog's new bound slightly weaker where a block takes over half of the backlog. It doubted that the bystander's test proves anything with an order in which the bystander collects skips. Both stand.
