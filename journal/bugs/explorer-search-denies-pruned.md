# The explorer said "Nothing matches" of a transaction that its host had pruned

An independent tester (a model) found it by reading the explorer.

**Cause.** A node answers `unknown` both for what it has not seen and where it lacks the blocks. The search took both for no match.

**Fix.** If a node says `unknown` and does not hold its ledger from the first block, the page says that this host lacks the older blocks, and that there is no match in what could be searched.

**Test.** "a search on a host that has pruned", in `web/explorer/test/answers.test.ts`, failed without the fix. It changes a real node's answers to those of one that has pruned.

**Cost.** A search for an id also reads each retired ledger's status.
