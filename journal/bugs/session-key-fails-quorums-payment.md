# A session key can make a quorum's signed payment fail

**Open.** Found by an independent tester (a model), who tried to break the fixes on who may spend.

**How it showed.** A session for `pay` with a budget of 10 signed the body of the quorum's payment of 500, and sent it first. The quorum's `tx send` then got the receipt of that failure, `over_session_budget`.

**Cause.** A transaction's id does not say whether a session or the account's keys act, and a transaction that passes its budget is saved as failed.

**The attempt.** In 376aa7d9, `harbor` added `harbor-expect-keys` whenever a session might send all of a transaction's operations. The script no longer showed the bug, but another tester (a model) showed three worse ones within minutes:

- A batch's search no longer knew a builder's `pay` beside that operation, and paid its row a second time.
- An account with no funds left could not take out its whole stake, since only that operation alone needs no fee.
- A signed payment failed once a new officer had been added.

So it was taken out. It had also left out offline signing, batches and both libraries.

**Until then.** A session that pays fees can do the same as the payer. Nothing is paid but the fee, and the receipt is true. Revoke the session, which it cannot prevent, and sign again.

The ledger cannot tell such a body from a session's own. These were weighed by reading:

| Option | Obstacle |
| --- | --- |
| Refuse a transaction over its budget, unsaved | What it spends is known only after it has run. A session could have leaders work unpaid, and programs of 0.4.0 expect the failure's receipt |
| Let the quorum's copy run after the session's has failed | One id would have two outcomes, and whoever signed again after the first would pay twice |
| Have the body name the session | No session's program of release 0.4.0 writes that |
| Add the operation to a batch's rows | [Two homes](two-homes-pay-batch-twice.md) that saw different sessions would both pay |

**Test.** `TestASessionCannotMakeTheQuorumsPaymentFail` shows that the operation bars the session, and is expected to fail for a body without it.
