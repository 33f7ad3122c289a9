# A mistyped ledger was accepted for a host, and `--init` took a field twice

**Found by.** An independent tester (a model), by reading the journal.

**How it showed.** `signer allow --ledger quil` and `validator run --only quil` took the name without a word, so the host signed nothing on quill. With a field twice in `--init`, the last one counted.

**Cause.** A ledger may launch later, so no name was looked up. Settings went to package json as they were.

**Fix.** Both commands, and `--except`, refuse a name that the provider proves unknown, unless `--future-ledgers` is passed. `validator run` asks only when its list changes. `launch` checks settings with `schema.CheckDistinct`, as `tx call` checks arguments.

**Test.** `TestAHostIsNotAllowedAMistypedLedger`, and one more case in the test of `--init`.

**Cost.** If the provider does not answer, the command waits up to 5 s and takes the names unchecked. Fields that differ only in case still pass, since they may be a map's keys.
