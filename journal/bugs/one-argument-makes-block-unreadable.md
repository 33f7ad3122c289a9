# One user's argument made a saved block unreadable on every node

Found by an independent tester (a model), in the area of the clients and connectors.

**How it showed.** On a builder's ledger, one transaction held a Latin-1 byte in a `json.RawMessage`, or an enum's number for which `MarshalText` panics. `tx show` and `GetBlock` then failed on every node, and
the TypeScript readers of other accounts' deposits stopped at that block for good.

**Cause.** A node shows a transaction's arguments as JSON through the builder's marshalers. It ran them with no recovery, and put their output in a protobuf string, which cannot be sent unless it is UTF-8.

**Fix.** `ToJSON`, `FromJSON` and `AnswerJSON` turn a panic into an error, and `ToJSON` refuses text that is not UTF-8. Their callers already leave the arguments out after an error, and the transaction's own bytes are still there.

**Test.** `TestABuildersMarshalersCannotPanicOrGiveBrokenText` in `app`.

**Cost.** None.
