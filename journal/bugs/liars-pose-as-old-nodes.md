# Liars could end a reader early by posing as nodes of release 0.3.0

It was known, as [a limit of the adapter](../clients-on-standing.md#limits).

**How it showed.** A client that had seen nothing since version 4 of the rules took a lagging node's word for the newest block, if the node said that it lacked `GetStanding`. `events` then ended early, with a warning and no error.

**Cause.** Both clients had an adapter for the upgrade from 0.3.0, whose nodes prove no standing.

**Fix.** The adapter is deleted in both. Without a proof the standing is unknown, under any rules. The fields that reported it remain, and are never set, so that programs still compile.
A liar can still replay an old header to a plain read, such as `balance`, of a client whose clock is slow. Such an answer is true at the height that it gives, and no final answer rests on it.

**Test.** `TestANodesWordEndsNoReaderUnderEarlierRules` in `client`, and "on rules 4 too…" in `web/client/test/standing.test.ts`. Each replaces a test that demanded the old behaviour.

**Cost.** While a ledger's validators still run 0.3.0, `events` and `history` print what they can and then fail, an old payment is `unchecked`, and `pay --batch` is refused.
