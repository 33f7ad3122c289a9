# A held node was "safe to stop" before it had closed its retired ledger

**Found by.** An independent tester (a model), while testing the fixes for retired ledgers.

**How it showed.** Two of four validators left after a ledger's end, and held their nodes of it, since it made no blocks. At the retirement they read `held, safe to stop`, and stopped.
The ledger was never closed, so only a forced takeover passed. Also, a `leave --wait` that had run out could not be run again.

**Cause.** [A hold](ended-ledger-never-closes.md) was taken to mean that the operator gives the closing up, though it may be days older than the retirement. `leave` always sent its transaction.

**Fix.** A held node owes its closing as one that restarts does, and its status says so. `leave --wait` only waits if the validator has left already.

**Tests.** The case "it is held" of `TestALeaverWaitsForARetiredNodeThatMayYetAnswerAndClose` now expects "not safe", and failed before.
The last step of `TestAnEndedLedgerKeepsItsValidatorsAndTheirKeysUntilTheyHaveClosedIt` runs `leave --wait` again.

**Cost.** A node that can never close is never called safe, and its operator must decide to stop it. While a node that has not closed is held, `rotate-key` needs `--force`.
A held node cannot say that it had no seat, so that one must be released too.
