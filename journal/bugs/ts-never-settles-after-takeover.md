# TypeScript gave no final outcome for a retired ledger's last transactions, even after a takeover

Found by an independent tester (a model), who was testing the clients and connectors.

**How it showed.** A payment was sent as its ledger halted. After the takeover and the expiry, `harbor tx show` proved it expired, and TypeScript
gave `RefusedError(halted)` each time, on which its manual forbids signing afresh.

**Cause.** `send` settled only on a block later than the expiry, and a retired ledger never makes one.

**Fix.** It came with [known 11](known-11-unknown-for-ever.md), after the commit that the tester ran. Past the expiry, `findEnd` in `web/client/src/ending.ts` takes the last height
that can count from the successor's proven handover, or from the validators' closing signatures, and `send` searches up to it.

**Test.** "a successor decides them with no such signature", in `web/client/test/ending.test.ts`. With the client of 0451fb6 it fails, since the expiry is never proven. The tester's script passes.

**Cost.** A `send` that is past its expiry looks for the ledger's end once in each round of the nodes.
