# A ledger can read a signed operation's arguments in another order

This bug is open.

**Found by.** An independent tester (a model), by reading the journal.

**How it shows.** A builder's `sell` takes a price and then an item. A program signs the built-in `sell` of item 7 at 500, and offers item 500 at 7. Commands and TypeScript compare the forms first, but may take one node's word. Go's `Operation.With` compares nothing.

**Cause.** A transaction names an operation's kind, and [not its form](builders-arguments.md).

**Why it is open.** No fix was built. One that changes no format would be an operation, like `harbor-expect-keys`, that fails unless a kind has a given form. It would lengthen every payment, and both clients would have to hash forms alike.

**Test.** `TestALedgerRunsNoArgumentsThatWereWrittenForAnotherForm` is expected to fail.
