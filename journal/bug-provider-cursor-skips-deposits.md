# The provider's cursor was taken on a consumer, and skipped deposits

**Found by.** An independent tester (a model), whose area was the clients and connectors.

**How it showed.** `events --ledger 1 --after 7:1`, with a cursor from the provider, exited 0 and left out a deposit of 111.

**Cause.** The provider's id is 0, which also meant "no id", so its cursors were written without one and served anywhere.

**Fix.** Both clients write `@0` and tell it from a missing id. Go's `Cursor` and the API's have a new flag, `OnProvider`, and a consumer's node refuses a cursor that has it.
Making `ledger_id` optional would have changed its type in generated code.

**Test.** `TestTheProvidersCursorServesOnlyThere`, `TestAConsumerRefusesTheProvidersCursor`, and "the provider's cursor is refused on a consumer" in TypeScript.

**Cost.** The provider's cursors are two characters longer. One that was stored without an id still serves on any ledger, since nothing tells it from a consumer's of that form; it is
replaced at the next event.
