# Every row was "safe to stop" while a new ledger still needed the leaver

**Found by.** An independent tester (a model), while testing the operator's tools.

**How it showed.** On a full network a launch took a retired ledger's slot, so its nodes started 10 s later. Two of four validators left meanwhile, and stopped when `validator status` called every row safe. The new ledger had them in its first set, and made no block.

**Cause.** The status has rows only for ledgers with a node. `leave --wait` also heeded `Ready`, and the table did not. The launch's own line still said that it awaited approval.

**Fix.** The provider's node is not safe to stop while a running ledger has no node, and its row says so. The launch's line says that it has launched.
A row for the missing node was rejected, since restarts, rotations and the devnet all take a row for a process.

The supervisor also read the ledgers before its validator's standing, so for a moment it could know of the exit and not of an earlier launch. It now reads them in the other order. This was found by reading, and has no test.

**Test.** `TestALeaverWaitsForALaunchedLedgerThatHasNoNodeYet` fails without the fix. The tester's script passes.

**Cost.** The provider's row also waits for a ledger that was launched after the exit, as `leave --wait` always did.
