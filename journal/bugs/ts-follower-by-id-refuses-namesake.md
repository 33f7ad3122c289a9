# TypeScript could not follow a retired ledger by its id, once another had its name

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** A follower of ledger 1 threw "the name quill has passed to ledger 2" before its first page. The manual's remedy, to ask by id, was what it had done.

**Cause.** That error is for a follower of a name, as in Go. A `Ledger` did not know how it had been asked for, so every follower got it.

**Fix.** The client has two handles for a ledger, one for its name and one for its id, and only the first throws. They share the sends under way, so a transaction may still follow one that goes through the other.

**Test.** "a follower by id reads a retired ledger whose name has passed to a stranger, and one by name is told", in `web/client/test/ending.test.ts`.

**Cost.** `client.ledger("quill")` and `client.ledger(1)` are no longer the same object.
