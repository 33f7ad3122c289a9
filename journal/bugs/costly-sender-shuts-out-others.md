# One sender's burst of costly transactions shut every other sender out

**Found by.** An independent tester (a model).

**How it showed.** After one burst of 4,000 costly transactions, 39 of another user's 40 cheap ones were refused with `pool_full`. Release 0.4.0 saved all 40.

**Cause.** The [fix for expiring transactions](work-overload-expires-accepted.md) cuts the allowance after a block that ran out of work. The pool then held far more than its allowance, so it had no room even for a sender who held nothing.

**Fix.** While that cut is in force, a sender who holds less than the node's part of one block is judged against only that much of each other sender's queue (`Limits.Modest`). Leaders already give later senders turns. Letting every such sender in, whatever others hold, was not chosen: many senders could then fill the pool with what expires.

**Test.** `TestOneSendersCostlyTransactionsKeepOthersOutOfOneBlockAtMost` now ends with a newcomer at the flooded node. It also demands again that each leader holds all 2,000 costly transactions: what the door refuses arrives as another member's offer.

**Cost.** A few more passes over the pool in each block, only while the cut is in force.

**A burst from a dozen senders.** That fix counted a block's part of each other sender's queue against a newcomer, and a node holds twelve such parts. So twelve senders still shut the door.
Senders take turns, so a newcomer's first transaction waits for only one of each other's. Now only about as much of each queue counts as the newcomer holds itself.
`TestABurstFromManySendersLeavesANewcomerRoom` failed before. The door still shuts when one transaction of each sender is over twelve blocks' work. Those senders look just like the newcomer, and came first.
