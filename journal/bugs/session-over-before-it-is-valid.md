# `account grant --expires-at` signed a grant that could never succeed

An independent tester (a model) found it. A session of 24 h, signed to be sent in three days, was over before its grant was valid. Release 0.4.0 has it too.

**Cause.** `--for` and `--propose-for` count from the signing, and nothing compared their end with `--expires-at`.

**Fix.** Both refuse a period that ends before the transaction is valid. Counting from that time instead would have lengthened the sessions that existing scripts sign.

**Test.** `TestNoSessionOrProposalIsSignedThatEndsBeforeItsTransactionIsValid`, in `cli`.

**Cost.** None.
