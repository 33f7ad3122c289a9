# A session key can make a quorum's signed payment fail

**Open in part.** Found by an independent tester (a model), who tried to break the fixes on who may spend.

**How it showed.** A session for `pay` with a budget of 10 signed the body of the quorum's payment of 500, and sent it first. The quorum's `tx send` then got the receipt of that failure, `over_session_budget`.

**Cause.** A transaction's id does not say whether a session or the account's keys act, and a transaction that passes its budget is saved as failed.

**What was mended.** Before an account's keys sign, `harbor` reads its sessions. If one may send all of the operations, the command adds `harbor-expect-keys`, which that session may not send. The tester's script no longer shows the bug.

**What is left.** A body without that operation is open to it as before. That is one signed offline or before the session was granted, one with 16 operations, a row of a batch, and a program's, unless it adds `ExpectKeys` itself.
A session that pays fees can do the same as the payer. Nothing is paid but the fee, and the receipt is true. Revoke the session, which it cannot prevent, and sign again.

The ledger cannot tell such a body from a session's own. These were weighed by reading:

| Option | Obstacle |
| --- | --- |
| Refuse a transaction over its budget, unsaved | What it spends is known only after it has run. A session could have leaders work unpaid, and programs of 0.4.0 expect the failure's receipt |
| Let the quorum's copy run after the session's has failed | One id would have two outcomes, and whoever signed again after the first would pay twice |
| Have the body name the session | No session's program of release 0.4.0 writes that |
| Add the operation to a batch's rows | [Two homes](bug-two-homes-pay-batch-twice.md) that saw different sessions would both pay |

**Tests.** `TestATreasuryOfTwoOfThreeOnTwoLedgers` checks that the command adds the operation. `TestASessionCannotMakeTheQuorumsPaymentFail` shows that it bars the session, and is expected to fail for a body without it.

**Cost.** One more query for each command that names its account or a payer. A file that has the operation fails if the account's keys change before it is sent.
