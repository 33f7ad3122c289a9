# `harbor query` called nodes silent that had said why they could not answer

Found by an independent tester (a model), in the area of the clients. It was a regression of [proving a genesis by headers](pruned-retired-ledger-refuses-queries.md).

**How it showed.** On a ledger that had launched without a quorum, `query` blamed a node that was down, or with `--node` said "it did not answer in time". The running nodes had said at once that they were catching up.

**Cause.** The search through headers asks again until its context ends, and that was the outer call's. A reply that comes after the end is not noted.

**Fix.** The node's reason is kept before the search begins, and reported if no node serves. The first try, half of the patience for the search, [caused a new bug](genesis-search-cut-at-5s.md). To ask only the node at hand, as TypeScript does, would have needed a second copy of the search.

**Test.** `TestANodeThatCannotProveAGenesisYetIsQuoted` failed before the fix, and the tester's script now passes.
