# A saved payment was proven expired by nodes that lost their data before the upgrade

**Found by.** An independent tester (a model), while testing [closings](known-11-unknown-for-ever.md).

**How it showed.** Under 0.2.0 one node was behind, a payment was saved, the ledger was retired, and two nodes lost their folders. After the upgrade those three closed the ledger below the payment.
`harbor tx show` said `expired`, and `succeeded` once the fourth node was back. The provider had read block 33, and the payment was in block 7.

**Cause.** Release 0.2.0 writes no marker, so an empty folder passed for that of a node that had never run. And neither nodes nor clients compared a closing with the blocks that were known to exist.

**Fix.**

| Who | Rule |
| --- | --- |
| A node | It closes only if it lacks no block that the provider has read or its peers claim, which is when it also answers readers |
| A validator's home | If the provider's folder has data and has never been marked, each kept ledger without data gets a marker, and so counts as lost |
| A node | One that starts without data on a ledger that it knows to be retired counts as lost |
| The Go client | Closings count for nothing below the provider's `reported_height`, or if a node holds a certified later block |
| TypeScript | The same. At first it did not read `reported_height`, and relied on the nodes' rule for that. It now takes the height from the proof of the ledger's record, so like Go it needs the provider before it believes closings |

**Wrong guesses.** The third rule alone was meant to cover the upgrade. It cannot: 0.2.0 keeps no record of a retirement, so the node starts before it hears of one.
The Go client first asked only the pinned node for a later block, and the new test caught that.

**Tests.** `TestANodeDoesNotCloseBelowABlockThatTheProviderHasRead`, `TestAFolderThatWasLostBeforeTheUpgradeCountsAsLost`, `TestANodeThatStartsEmptyOnARetiredLedgerCountsAsLost`,
`TestClosingsBelowABlockThatIsKnownToExistProveNothing` and web/client/test/ending.test.ts. The tester's script now gets `unknown`.

**What is left.** A folder that was lost and refilled under 0.2.0 looks whole, as one from a backup does. Such a validator counts as faulty, and can close too early only above the provider's tip.

**Cost.** One more question to every node before `expired`, for up to 3 s if one is frozen. A validator that kept a genesis under 0.2.0 and never ran its node starts that ledger as lost, and waits for more peers before it signs.
A ledger whose nodes have all lost a block that the provider read is never closed; a successor decides it.
