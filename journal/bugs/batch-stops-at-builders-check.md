# One row that a builder's `Check` refused stopped the rest of a batch

Found by an independent tester (a model).

**How it showed.** A module's `pay` had a least amount, and one of 20,000 rows was below it. The run stopped with 8,191 rows paid, and the next paid nothing.

**Cause.** [The earlier fix](batch-refused-row-blocks-rest.md) tried each row with the built-in `Check`, and not the ledger's. Nodes refused the row, which stayed open, and any open row ended the run.

**Fix.** Rows are tried with the ledger's own code where the command can have it, so such a row fails with nothing signed. Where it cannot, as on another builder's native ledger, a row that nodes refuse as `invalid_operation` stays open, and the run goes on.

**Test.** `TestARowThatOnlyTheNodesFindInvalidEndsNoRun` in `payouts`. Only the tester's script covers the module's own `Check`.

**Cost.** A batch on a module's ledger first fetches and compiles the module.
