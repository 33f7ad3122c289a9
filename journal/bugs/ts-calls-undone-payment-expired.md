# TypeScript calls an undone payment expired

**Closed.** See [answers about blocks that were given up](../answers-about-blocks-given-up.md).

**Found by.** An independent tester (a model), on a devnet whose validators voted to end a ledger below a block that held a payment.

**How it showed.** The payment's bytes were sent again. Go said that its block was undone. TypeScript threw `ExpiredError`, which says that it was never saved.
Both mean that the payment does not count and is safe to sign afresh. But only `UndoneError` tells the sender that a receipt may exist, and that it is void.

**Cause.** After one try that gives no receipt, `send` searches a retired ledger's blocks, and stops at the recorded end. It does not ask the other nodes, which may hold a later block.
Go also says `expired` if no node that it reaches holds that block.

**Still open.** In `ending.test.ts`, "a payment past the end is undone also if the first node that is asked is down" is expected to fail. It mocks the provider's record of the end.

**What was considered.** `send` could offer the bytes to every node first, or search on past the end. Either makes each proven expiry on a retired ledger wait for nodes that are silent, so it needs a bound of its own. Neither was tried.
