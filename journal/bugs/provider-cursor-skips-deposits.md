# The provider's cursor was taken on a consumer, and skipped deposits

**Closed.** A node now refuses a cursor that names no ledger: see [the proof of standing](../proof-of-standing.md#cursors-that-name-no-ledger).

**Found by.** An independent tester (a model), whose area was the clients and connectors.

**How it showed.** `events --ledger 1 --after 7:1`, with a cursor from the provider, exited 0 and left out a deposit of 111.

**Cause.** The provider's id is 0, which also meant "no id", so its cursors were written without one and served anywhere.

**Fix.** Both clients write `@0` and tell it from a missing id. Go's `Cursor` and the API's have a new flag, `OnProvider`, and a consumer's node refuses a cursor that has it.
Making `ledger_id` optional would have changed its type in generated code.

That left the provider's cursors that 0.2.0 had stored. Release 0.2.0 gave every consumer's cursor an id, so both clients now refuse one without an id on a consumer, unless it is the start.
This replaces the check of whether another ledger had had the name. Comparing the place with both ledgers' blocks cannot work: a page's cursor, such as `8:0`, is a place on every ledger that is so high.

**Test.** `TestTheProvidersCursorServesOnlyThere`, `TestAConsumerRefusesTheProvidersCursor`, and "the provider's cursor is refused on a consumer" in TypeScript.

**Cost.** The provider's cursors are two characters longer. A consumer's cursor from 0.1.0, or one written by hand, needs `@` and the id, as the refusal says.

**Left open.** A node's `StreamEvents` still takes a cursor without an id. The manual of 0.2.0 let a caller store only the height and the index, and such a program would break when
someone else upgraded a node. The provider still takes a consumer's cursor from 0.1.0.

The request of such a program and one with a provider's old cursor are the same bytes, and both can name a place that the consumer has. So no node can refuse one and serve the other.
`TestAConsumerRefusesAProvidersCursorFromBefore030` is expected to fail.

**A second look** asked whether such a program's use was correct. The manual of 0.2.0 did say to store the id too. But its `ledger.proto` says that a cursor with id 0 is on "whichever ledger is asked",
and a caller that starts at a height of its choice writes just that. So a refusal would break documented use, and the bug stays open.

**No fix keeps the other promises.** Old cursors must still work, and so must older clients. A consumer's cursor from 0.1.0 has no id either, so take one at `7:1`, and a provider's from 0.2.0 at `7:1`.
A consumer's node gets the same request for both, and has the same blocks. It must serve the first, so it serves the second. Only the caller knows which it holds, and says so with `on_provider`.
