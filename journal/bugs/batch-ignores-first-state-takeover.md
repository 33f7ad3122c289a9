# A batch counted rows as paid on a successor that started from its predecessor's first state

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** The tester read it in the code, and a test confirmed it. It was not run on the programs. After such a takeover, a batch that ran again said that every row was paid, though the successor had none.

**Cause.** `settleEarlier` took the height 0 for "no height", as under version 2 of the rules, and ignored `NoBlocks`.

**Fix.** `Handover.Lacks` knows both. With `NoBlocks` every row is due again, and no node of the old ledger is needed.

**Test.** `TestOnASuccessorOfTheFirstStateEveryRowIsDue`.

**Cost.** None.
