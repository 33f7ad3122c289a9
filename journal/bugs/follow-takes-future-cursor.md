# A follower accepted a cursor that the ledger had not reached

Found by an independent tester (a model).

**How it showed.** With another network's cursor, `events --follow` printed 3 of 30 deposits, and no warning.

**Cause.** The cursor was checked only where a reader finds its end, which a follower never does. TypeScript had the same gap.

**Fix.** In both clients, a follower whose first cursor is past the newest header has the standing proven, and refuses the cursor if it is past that too. Without a proof it waits, and says so.
A foreign cursor below the newest block still passes, since a cursor does not name its network.

**Test.** `TestAFollowerRefusesACursorThatTheLedgerHasNotReached` in `client`, and "a follower refuses a cursor…" in `web/client/test/standing.test.ts`.

**Cost.** One header when a follower starts from a cursor.
