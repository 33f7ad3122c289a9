# Validators were told that a ledger had done with them days before they could close it

Since this was written, [the provider records a ledger's end](../the-provider-records-the-end.md). Leavers and old keys wait for that, and nodes exchange no closings.

**Found by.** An independent tester (a model), while testing the fixes for retired ledgers.

**How it showed.** After a retiring ledger's last block, two of four validators left and stopped once they were told that it was safe. Or they rotated their keys twice. The ledger was never closed, so its last payments stayed `unknown`, and only a forced takeover passed.

**Cause.** A node closes a ledger when the provider retires it, which is a `maturity_period` after its end. The guards of `leave` and `rotate-key`, and the supervisor's memory of keys, were older than closings, and let go at the end.

**Fix.** All three ask one question, `owesClosing`: is this node in the last set, and has it yet to close? A validator that waits now stops at the very moment that it has closed, before any peer has asked. So a node sends its closing to its peers unasked, and writes it to the disk as it stops.

Closing at the end was rejected. The end is read from the host's clock and a closing is for ever, so one fast clock would silence a node on a ledger that still runs.

**Tests.** `TestAnEndedLedgerKeepsItsValidatorsAndTheirKeysUntilTheyHaveClosedIt` and `TestAValidatorSendsItsClosingUnasked`. Both failed before the fix. The first also runs `rotate-key --force`.
`TestANodeThatStopsAsSoonAsItHasClosedKeepsItsClosing` fails without the write at a stop.

**Cost.** A leaver, or a second rotation, waits up to a `maturity_period` longer, which is 5 days by default. `rotate-key --force` does not wait. Each node sends each peer one more message per retirement.

**A gap in that fix.** After the retirement, a node that missed one request for its status counted as safe to stop, and its old key was let go. A restart at that moment was enough.
It is now waited for, unless it keeps crashing. [So is one that is held](leaver-safe-before-closing.md). `TestALeaverWaitsForARetiredNodeThatMayYetAnswerAndClose` failed before.

## Limits

| Case | Why it stays |
| --- | --- |
| A node that keeps crashing or has a problem is not waited for | It may stay so for ever, and `validator status` shows it |
| Nor is a ledger below rules version 4 | Its program may know no closings |
| A failover between the end and the retirement is allowed | Only the old host's data can close. If that is lost, a refusal brings no closing, and keeps the validator off every other ledger for days |
| A seated node that lacks blocks is never safe to stop, so `leave --wait` runs out | A peer that has them may be back at any time, and a node cannot tell that from one that is gone. Its operator must decide to stop it |
