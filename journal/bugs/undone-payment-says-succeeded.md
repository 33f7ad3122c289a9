# A payment that a forced takeover had undone was called succeeded

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** Validators forced a takeover from an earlier export. The payee held nothing on the successor. Yet `tx show` and `tx send` said `succeeded`, or "do not sign it afresh",
and a new batch with such a row was told to leave it out.

**Cause.** `events` and `transfer show` compared a block's height with the handover's. Whatever gave a receipt did not.

**Fix.** `Ledger.CheckKept` asks the provider about a ledger of which no recent block has been seen. For a success past the handover:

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

## While the provider is silent

The first fix gave the provider 1.2 s, and took silence for "not undone". Eight frozen nodes of the provider were enough to bring `succeeded` back.

The check now follows the rule of `events`. A ledger with a recent block has no successor, so it needs no provider. For any other, the client waits for the provider with its whole patience,
or for the ledger's next block. If neither comes, the answer is the status `unchecked`, `ErrUnchecked`, or an undecided send. A batch fails, and leaves its record as it is.

**Tests.** `TestFrozenProviderNodesDoNotMakeAnUndonePaymentASuccess` and `TestWithoutTheProviderASuccessOnAStoppedLedgerIsUnchecked` failed before.
`TestWithoutTheProviderASuccessOnARunningLedgerStands` holds the other side.

**Cost.** An old receipt costs one request for the ledger's newest header. While the provider is down, a success on a halted ledger is `unchecked` too, after 10 s or more. So is any
success for a client whose clock is over 5 s ahead.

**Limits.** A receipt is true of its ledger, and nothing in it tells of a later takeover. So `receipt verify` still passes offline, and says what it could not check. `VerifyReceipt` and a `Sender`'s
callback ask nobody; their callers can call `Ledger.CheckKept`. The explorer proves nothing.

## The explorer

Its page of a transaction still took a missing answer for "not undone". It now says `unchecked` until the provider has given the handover, or has shown that there is no successor.
A ledger whose node says that it is running needs no provider. The test is "a success on a retired ledger is unchecked until the provider has said what its successor kept", which failed before.

A transfer's heading tells of its funds, and did not change. Nor did the lists of a block's transactions and an account's activity.
