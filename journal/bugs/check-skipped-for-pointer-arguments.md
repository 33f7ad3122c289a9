# `Check` was never called on arguments that a handler takes by pointer

Found by an independent tester (a model), in the area of funds and builders' applications.

**How it showed.** A faucet's `Check` allowed 10, its handler took `*Request`, and a request for 900 succeeded.

**Cause.** `step.decode` looked for the method on a pointer to the arguments. For `*Request` that is a `**Request`, which has no methods.

**Fix.** From rules 4, `Step.CheckUnder` calls `Check` on such arguments, wherever a transaction is decoded: at the entry node, in a block and in `apptest`. A `Check` that panics
on a nil pointer refuses the transaction too. Earlier blocks skip the call, so they replay.

The report suggested refusing to start such a program. That would have stranded a ledger that runs one: a pointer has a byte of its own in the encoding, so its builder
cannot change to a value without breaking the replay. `FirstRules` has the same blind spot and stays as it is, since only Harbor's own operations use it, by value.

**Tests.** `TestArgumentsAreCheckedBehindAPointerToo` in `app`, and `TestArgumentsBehindAPointerAreCheckedFromStrictRules` in `internal/ledger`.

**Cost.** Part of rules 4. One more call for each operation, which returns at once for arguments by value.
