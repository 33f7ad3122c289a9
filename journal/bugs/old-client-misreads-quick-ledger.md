# A builder's client of 0.3.0 called a wrong answer verified on a quick ledger

Found by an independent tester (a model).

**How it showed.** After a vote for quick blocks, a query that reads `View.Height` gave 320 in release 0.4.0, and 510 in 0.3.0, both as verified.

**Cause.** An application's height leaves out quick blocks. The old client runs the query with the header's height, and does not compare its result with the node's.

**Fix.** A request for a proof now says `counts_turns`. Without that, on a native ledger that has made quick blocks, the node also runs the query with the header's height, and refuses if the outcomes differ.
Refusing every such request would have stopped all queries of the programs of 0.4.0. I looked for something in a request or a proof that tells the two old releases apart, and found nothing.

**Test.** `TestNoProofGoesToACallerThatMayMiscountTheHeight` in `server`.

**Cost.** A native program built with 0.4.0 is refused those queries too, though it would get them right, until it is built again. Its other queries on such a ledger run twice at the node.
