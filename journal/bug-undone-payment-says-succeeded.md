# A payment that a forced takeover had undone was called succeeded

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** Validators forced a takeover from an earlier export. The payee held nothing on the successor. Yet `tx show` and `tx send` said `succeeded`, or "do not sign it afresh",
and a new batch with such a row was told to leave it out.

**Cause.** `events` and `transfer show` compared a block's height with the handover's. Whatever gave a receipt did not.

**Fix.** `Ledger.Undone` asks the provider about a ledger of which no recent block has been seen. For a success past the handover:

| Caller | Answer |
| --- | --- |
| `Transaction`, `Glance`, `tx show`, the explorer | The status `undone`. A field alone would not reach a script that tests for `succeeded` |
| `Ledger.Send`, `tx send`, `VerifyReceiptAnew`, `receipt verify` | The error `*Undone` |
| TypeScript's `send` | `UndoneError` |
| A batch that is run on the retired ledger | Those rows are due again, and it names the successor |
| A batch that shares a row with one that a predecessor paid | It is told to run that one again first, which pays what was undone |

**Tests.** `TestValidatorsMayAgreeOnAnEarlierStateAndEveryAnswerSaysWhatWasUndone`, `TestOnTheRetiredLedgerItselfAnUndoneRowIsNotPaid` and `TestNobodyIsToldToLeaveOutARowThatATakeoverMayHaveUndone`.
The tests of TypeScript and of the explorer, both named "a payment in a block past the handover", stub the handover's height.

**A wrong guess.** `tx show` on a successor of another name was expected to fail at once. Until the expiry it says `unknown`, and the resend that this advises gives the error.

**Cost.** An old receipt costs one query of the provider, and up to 1.2 s (2 s in TypeScript) if that is silent.

**What remains.** While the provider is silent, a receipt is given as it is, since it is true of its ledger and a consumer must work without the provider. So is one from `VerifyReceipt`,
which works offline, and from a `Sender`'s callback. Their callers can ask `Ledger.Undone`.
