# After `abandon`, a reader passed over a confirmed deposit

**Found by.** An independent tester (a model).

**How it showed.** A shop had read block 5 and stored its cursor. That block was lost everywhere and abandoned, without `--force`. The block that replaced it held another payment to the shop, of 7,000. `events --after` and a running `--follow` both went on without it.

**Cause.** A cursor is a height and a place in that block. It names no hash, so it cannot tell a block from its replacement.

**Fix.** The replacement is empty. A validator that has abandoned a height builds and prepares only blocks without transactions or packets there. Those hold over two thirds of the power, so no other leader can fill it. The lost block is still saved if it turns up, since it comes with its certificate.

**Test.** `TestTheBlockThatReplacesAnAbandonedOneHasNoTransaction`, which fails without either half of the rule. In three runs on real processes the 7,000 went into block 6, and both readers gave it. The script calls that a failed set-up, since it needs the deposit in block 5.

**Cost.** Transactions wait one block more after an abandon.

| Other option, by reasoning only | Why not |
| --- | --- |
| A hash in each cursor | It would also tell the reader that its 500 is void, which operators now announce. But it changes a stored format in both clients and the API, and mends no cursor or program that exists |
| A follower checks each block's parent | It does nothing for a stored cursor |

**What is still open.** A reader cannot tell a block from its replacement, as the expected failure `TestAReaderMissesNoDepositInABlockThatReplacesOneThatItHasRead` shows. By reading, a replacement can still hold a deposit in three ways. An empty block can still have events of its own, such as a withdrawal that came due in the stall. A consumer whose lease has run out needs a packet, which may bring transfers. `--forget` does not know which heights it gives up, so their blocks may be full.
So the manual has readers go back to the start of that height. The same tester showed that [a batch called the lost block's row paid](bug-batch-calls-void-row-paid.md).
