# TypeScript called a saved payment expired after a slip in storage

Found by an independent tester (a model).

**How it showed.** A saved payment was sent again after its expiry, from a file that had gained a newline, or with another network's profile. `send` said that it was safe to sign afresh, and the payee was paid twice.

**Cause.** The id comes from the bytes and the network. The client proved the absence of an id that nobody had signed. Go has a guard for this, `unlessForeign`, and TypeScript had none.

**Fix.** Before `ExpiredError`, `VoidError` or `AfterFailedError`, the dispatch checks that the bytes give the id and that every signature holds. Otherwise it throws `UndecidedError`, and the sends that follow it are not doomed.
A check in `parseTransaction` would have refused the unsigned transactions of previews, and cost every send a check.

**Test.** "only the bytes that were signed…" in `web/client/test/failover.test.ts`, for a plain key and for a shared account.

**Cost.** One check of the signatures for each final no.
