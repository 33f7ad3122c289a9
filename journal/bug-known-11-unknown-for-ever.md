# A payment to a ledger that halted and was retired got no outcome

**Open without a successor.**

**Found by.** An independent tester (a model), in the area `known`. It was known from earlier reading.

**How it shows.** Relays are down from a halt until the retirement. A payment that was sent in between stays `unknown` long after its expiry, with every node up.

**Cause.** A transaction is proven expired by a later block, and nothing proves which block was a retired ledger's last.

**What is fixed.** Once a successor has taken over, the Go client and `harbor` search through its `handover_height`. What is absent there is `expired`: any later block has no effect. Anyone can launch a successor, so a final status can always be had.
`TestATakeoverGivesARetiredLedgersLastTransactionsAFinalStatus` shows it, and that a node which lacks the handover's block decides nothing. The TypeScript client and the node's `GetTransaction` still say `unknown`.

**What is not.** Without a successor the answer stays `unknown`. `TestARetiredLedgersLastTransactionsGetAFinalStatusWithoutASuccessor` is expected to fail. Three ways were weighed, and none was built:

| Way | Why not |
| --- | --- |
| The provider's tip counts as the last block | It may be below a saved payment, and `expired` would then invite a second one |
| One last hand-over after the retirement | It is the block that [spoils a takeover](bug-retired-ledger-moves-under-takeover.md), and runs the application days after its end. It needs a quorum and a liable set, and decides nothing that expires after it |
| Over a third of the last set sign that they have voted on nothing later | Sound while they are liable, but it needs a new signed statement, a call to gather it and a place on the provider to outlast the stake |

**Cost.** One more query when a transaction on a retired ledger is settled.
