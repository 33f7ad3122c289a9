# One damaged page of recent transactions' ids made a node rebuild its whole state

**Found by.** An independent tester (a model).

**How it showed.** One bit flipped in a page with ids of the last two minutes. The start failed, and the next rebuilt all pages, though every peer was healthy.

**Cause.** There were three. `ledger.Resume` read the ids before peers could be asked. A page that names other pages counted as beyond mending, and ids of busy blocks have pages of their own. And peers offer a checkpoint only every 300 turns, by when most ids have expired.

**First try.** Loading the ids only after the mending passed a unit test. On real processes the node still rebuilt, for the second cause.

**Fix.** The ids follow from the results of the node's own blocks. So a start makes those pages again from its log (`upkeep/mend.go`), and checks each against its hash. The first try stays, for a node that lacks those blocks or has other damage too.

**Tests.** `TestDamagedPagesOfRecentIdsAreMadeAgainFromTheBlockLog` and `TestADamagedPageOfRecentIdsIsMendedAndStillGuardsAgainstReplays`. The tester's script no longer shows a rebuild.

**Cost.** The pages that a lost page named stay on the disk unused, which is at most some megabytes.

**What is left.** Damage to the page with the head or the validator set still costs a rebuild, since a node needs those to reach its peers.
