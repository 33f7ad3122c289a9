# One damaged page of recent transactions' ids can make a node rebuild its whole state

**Found by.** An independent tester (a model).

**How it showed.** One bit flipped in a page with ids of the last two minutes. The start failed, and the next rebuilt all pages, though every peer was healthy.

**Cause.** There were three. `ledger.Resume` read the ids before peers could be asked. A page that names other pages counted as beyond mending, and ids of busy blocks have pages of their own. And peers offer a checkpoint only every 300 turns, by when most ids have expired.

**First try.** Loading the ids only after the mending passed a unit test. On real processes the node still rebuilt, for the second cause.

**Partial fix.** The ids follow from the results of the node's own blocks. So a start makes those pages again from its log (`upkeep/mend.go`), and checks each against its hash. The first try stays, for a node that lacks those blocks or has other damage too.

**Tests.** `TestDamagedPagesOfRecentIdsAreMadeAgainFromTheBlockLog` and `TestADamagedPageOfRecentIdsIsMendedAndStillGuardsAgainstReplays`.

**Cost.** The pages that a lost page named stay on the disk unused, which is at most some megabytes.

**Still open.** The tester's script still shows a rebuild. A dump of its page showed why: on a lightly loaded ledger, the ids share a page with the ledger's own entries `room`, `rules` and `signers`.
The log does not give those, and a node needs them before it can reach its peers. Mending that page takes a fetch before the engine starts, as for a first state, and that was not tried.

A later try gave the start a copy of the ledger's own entries, 341 bytes with one validator, from which to make the page again beside the ids. It was a prototype in a test, and mended none of 12 cases:
damage at `head`, `room`, `signers` or `next-signers`, with 0, 1 or 30 payments a block. In that small state the damaged page is the tree's top one. It stands for 61 to 163 KB, balances included, and names their pages,
which neither such a copy nor a peer knows. So a fetch before the start would not do either. A cure must write that page twice at each checkpoint, which changes the files of every large state. That was not built.

`TestADamagedPageWithTheValidatorSetIsLeftToPeers` is expected to fail. Pages that hold only ids were mended in tests, and not on real processes.
