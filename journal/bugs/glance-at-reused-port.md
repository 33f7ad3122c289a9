# A glance took another ledger's word at a reused port

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** The tester read it in the code, and a test confirmed it. It was not run on the programs. A retired ledger's ports go to a later one, whose `expired` `Glance` took for the old ledger's.
So after a slip of `--ledger`, `tx show` would not have listed the old ledger as unchecked.

**Cause.** Only an answer with a receipt says which ledger it is from. [TypeScript had the same fault](ts-other-ledger-at-the-port.md).

**Fix.** `Glance` takes any other answer only from a node whose status names the ledger. `Transaction` needs no such check, since it proves an expiry from blocks.

**Test.** `TestAGlanceTakesNoWordFromAnotherLedgerAtThePort`.

**Cost.** A second call to each node that has no receipt.
