# After a forced takeover, a leaver still waited to hand on its closing

**Found by.** An independent tester (a model), while testing the operator's tools.

**How it showed.** Two of four validators failed over between a ledger's end and its retirement, so it was taken over by force. With the successor running, the other two left in turn. The second was never called safe to stop.

**Cause.** A leaver waited for a validator that stays, or for a quorum's closings, without asking whether closings still mattered. They do not once a successor has fixed the last block.

[The wait for a holder](leaver-safe-with-unheard-closing.md) came after the find, and its script still failed. A node knows a failed-over peer's new key only from the home's checkpoint, which is renewed at intervals of up to 10 minutes. Until then that peer cannot be a holder. On real processes it was none 10 s after the retirement, and was one after 190 s.

**Fix.** The supervisor of a validator that has left asks the provider for each retired ledger's successor. If there is one, the closing need not be handed on.

To let go of a node that has no closing of its own was rejected. It may yet close, or hold an earlier leaver's closing.

**Test.** `TestALeaverHandsOnNoClosingOfALedgerThatHasASuccessor` fails without the fix. The tester's script passes.

**Cost.** A leaver makes one query for each retired ledger without a successor, each time that it reads the provider.

**Limit.** Without a successor, a leaver still waits for as long as no validator that stays can take its closing.
