# One refused row held up the rest of a batch

Found by an independent tester (a model), in the area of the clients and connectors.

**How it showed.** A batch in another ledger's currency had one row to `chain.Abroad`, and 9,000 good ones. The first run stopped after its first 8,192 rows, the second paid nothing, and the bad row was `unknown` on every run.

**Cause.** Nodes refuse that operation in its `Check`, and do not save it. A refusal proves nothing, so the row's transaction stayed open, and an open row ends a run. Once it expired, the next run signed it afresh.

**Fix.** The command runs the operation's own `Check` before it signs. A row that fails it is reported as `failed`, with no transaction, like a row for any other account without a key. A row that an earlier release left open
expires, and then fails in the same way.

Going on after any refusal was the other suggestion. The remaining refusals concern the sender or the ledger, such as a fee that it cannot pay, so every later group would meet them too.

**Test.** `TestARowThatNodesWouldRefuseFailsForGoodAndHoldsUpNoOther` in `cli/usertest`.

**Cost.** None.
