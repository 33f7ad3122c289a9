# The witness left consumers out, and passed while one lost all its blocks

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** After a launch that was never approved, or in a user's home, `witness watch` watched only the provider. Quill lost a confirmed payment meanwhile, and all sixteen checks said `ok`.

**Cause.** It read `genesis/0.json`, `1.json` and so on from the home, and stopped at the first that was absent.

**Fix.** It asks the provider which ledgers run, and for each genesis that the home lacks. A retired ledger, whose genesis stays in a home, is no longer watched either.

**Test.** `TestBothCheckersFindWhatTheirHomeDoesNotList` in `cmd/harbor-lab`.

**Cost.** A genesis that the home lacks is one node's word.
