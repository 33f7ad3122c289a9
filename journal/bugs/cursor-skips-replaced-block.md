# After `abandon`, a reader passed over a confirmed deposit

**Found by.** An independent tester (a model).

**How it showed.** A shop had read block 5 and stored its cursor. That block was lost everywhere and abandoned, without `--force`. The block that replaced it held another payment to the shop, of 7,000. `events --after` and a running `--follow` both went on without it.

**Cause.** A cursor is a height and a place in that block. It names no hash, so it cannot tell a block from its replacement.

**Fix.** The replacement is empty. A validator that has abandoned a height builds and prepares only blocks without transactions or packets there. Those hold over two thirds of the power, so no other leader can fill it. The lost block is still saved if it turns up, since it comes with its certificate.

**Test.** `TestTheBlockThatReplacesAnAbandonedOneHasNoTransaction`, which fails without either half of the rule. In three runs on real processes the 7,000 went into block 6, and both readers gave it. The script calls that a failed set-up, since it needs the deposit in block 5.

**Cost.** Transactions wait one block more after an abandon.

## A running reader

A follower used to read on from the lost block, and so kept its deposits too. Both clients now check that each block's parent is the one that they gave last. If not, they end with an error that names the cursor to go on from.
They do not go back by themselves, since the caller must first take back what it has credited. So a follower now stops at an abandon, even if it had no event in that block. It costs one hash for each block.

`TestAFollowerDoesNotReadOnFromABlockThatHasBeenReplaced` and TypeScript's `replaced.test.ts` failed before. On real processes `events --follow` read on before, and now ends with that error.

## The attempt on stored cursors

We gave Go's cursors four bytes of their block's hash, as in `6:0@1~1234abcd`, and had a reader go back to the start of a block that did not fit. The expected failure then passed. We took it out again:

- Release 0.4.0 refuses such a cursor, so an exchange could neither go back to it nor share a cursor with it.
- A cursor no longer equals one that is made from its place, which failed `TestAPeriodGivesExactlyItsEventsAndTheirBalances`.
- By reading, it does nothing for a program that stores a cursor's fields, as callers of `StreamEvents` do. And after `--forget` it cannot say how many blocks to go back.

So it needs a release that can change the API, in which the mark is first accepted and only later written.

## The mark, in release 0.6.0

A cursor now holds the first four bytes of the hash of the last block that it has read, in both clients and in `StreamEvents`. A reader whose mark does not fit ends with the error that a running one already gave.
It does not go back by itself, since its caller must first take back what it has credited. The mark also replaced the running reader's own memory of the last block.

| Text form | Result |
| --- | --- |
| `12:3@1~9f04c1d2`, as in the first attempt | The manual calls a cursor text, but our own outside checker splits it at `@` and reads a number. Exchanges will have done the same |
| `12:3:9f04c1d2@1` | Kept. Every way of splitting that our scripts use still gives the height, the index and the ledger |

A reader that goes on compares the mark with the first block that it reads, which costs no call. One that has nothing to read, or skips ahead, fetches one header. It prefers the child of the marked block, since that block itself may have been pruned.

`TestAReaderMissesNoDepositInABlockThatReplacesOneThatItHasRead` was the expected failure. It now tries the cursor of each event and each page, and failed before.

## What a mark cannot do

A cursor without one is still taken, since operators tell readers to go on from such a place, and stored cursors of earlier releases have none. A program that stores only some fields of the API's cursor is as exposed as before.
A reader that has read all of a ledger that was taken over goes on with the successor unchecked, if the provider has no hash of the last block and the old nodes are gone.
After `--forget` the error names one block, and several may have been given up. The same tester showed that [a batch called the lost block's row paid](batch-calls-void-row-paid.md).
