# After a flood on thin links, over 20 blocks pass an accepted transaction by

**Open.** Found by the project's own tests, when [one more entry in the genesis](bug-claims-fail-with-many-currencies.md) changed the order of leaders.

**How it showed.** `TestAnOverloadedLedgerSavesWhatItsNodesAccept`, with links never measured, broke "fair turns": 21 blocks with room passed a transaction by, long after a flood on links of 1 Mbit/s had ended.
Without that entry, 2 of about 160 seeds do the same among four validators (169 and 219, when this was written). Among five it is 3 of 4, and among seven 4 of 4.

**Cause.** Two things meet. These figures are from two traced runs, with four validators and with seven.

- Leaders had a window of 53 KB. The checker takes any block under 64 KiB to have room, so on these links it would count even a full one.
- But the blocks were not full. They held 25 to 40 KB while hundreds of transactions waited. A backlog may fill only three quarters of a window (`Window.BacklogBytes`), which is those 40 KB.
  Why most blocks stay well below even that was not traced.

With the checker's bound lifted, both runs ended, and none of the payments that the test follows expired. It does not follow the flood's own transactions.

**It is a regression.** An exam of 2,000 payments a second on such links ends at this check in 7 of 16 seeds, and in none with release 0.4.0. Which change did that was not traced.
`TestABrokenRuleFailsTheCommandByName` runs that exam only to see the command name a broken rule. It drew its seed at random, and now has a fixed one.

**Why it stays.** No fix was tried beyond that trace. The last quarter keeps fresh transactions on time when a region returns, so to give it away needs the wide exam again.
A checker that went by each leader's window would be more exact, but would excuse a leader whose window is wrongly small.

**Test.** `TestABacklogOnThinLinksIsNotPassedBy` is expected to fail. It uses seven validators, so that it does not depend on one order of leaders.
