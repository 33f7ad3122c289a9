# Through a user's own follower, a name still meant the retired ledger

**Closed.** The client no longer guesses: see [the client on a proven standing](../clients-on-standing.md).

**Found by.** An independent tester (a model), in the area of takeovers and recovery.

**How it showed.** A shop followed quill with `node run --index`. Quill was retired and taken over under its name, and an account was paid 100 on the successor.
`history` and `balance` with `--ledger quill --node URL` gave the old ledger's 5, with exit 0, though the provider was up and the home knew the successor.

**Cause.** With `Options.Node`, `Client.Ledger` took whichever ledger of that name the node served. [An earlier fix](pinned-node-pays-old-currency.md) mended only `--asset`.

**Fix.** The name is refused, with both ids, if the profile or the provider shows that it has passed. The node is asked first, and a recent block settles it with no word from the provider.
If the provider is silent, a later block does too, so that a follower which lags, or a fast clock, still works. `status --node` goes by the node's id.
The TypeScript client has no such option: it checks a name in the same way whatever `urls` lists.

**Test.** `TestANodeOfALedgerThatHasLostItsNameServesItOnlyByID`, which failed without the fix. `TestANamedNodeOfARunningLedgerNeedsNoProvider` guards the other side.
The older test of a payment at the earlier ledger's node now opens that ledger while it still runs.

**What failed.** The first try looked once for a later block, after the question to the provider. A provider that refuses connections fails at once, so no block had come by then.

A second tester (a model) got the old balance again when both the node and the provider took over 1.2 s. The block to grow past was then block 1, seen while proving the genesis. Only a block that the node gives as its newest counts now. `TestAnOldBlockAndASlowAnswerAreNoSignThatALedgerGrows` failed before that.

**Cost.** One more request for a header. While the provider is down, a stopped ledger must be asked for by id with `--node` too, and the refusal takes 10 s or more.
If the newest block is not within 5 s of the clock, a command waits for the provider or for the next block.

**Still open.** While the provider is silent, a home that has not heard of the successor still takes the retired ledger for running if its node is catching up with it, or feigns that.
The first try above refused that case, and every lagging follower of a running ledger with it: the two give the same answers. `TestANodeThatCatchesUpWithARetiredLedgerDoesNotKeepItsName` is expected to fail.
A follower does not log its ledger's retirement.
