# A session key can make a quorum's signed payment fail

**Found by.** An independent tester (a model), who tried to break the fixes on who may spend.

**How it showed.** A session for `pay` with a budget of 10 signed the body of the quorum's payment of 500, and sent it first. The quorum's `tx send` then got the receipt of that failure, `over_session_budget`.

**Cause.** A transaction's id does not say whether a session or the account's keys act, and a transaction that passes its budget is saved as failed.

**Open.** No fix was built, for lack of time. These were weighed by reading:

| Option | Obstacle |
| --- | --- |
| Refuse such a transaction, unsaved | What it spends is known only after it has run. A session could have leaders work unpaid, and nodes would accept transactions that are never saved |
| Have the body name the session | No session's program of release 0.4.0 writes that |
| Have the quorum's body bar sessions, as by `harbor-expect-keys` | The likeliest cure. Both clients would have to add it to every transaction of an account that has sessions, also when signing offline, and it takes one of the 16 operations |

**Until then.** Nothing is paid but the fee, and the receipt is true. Revoke the session, which it cannot prevent, and sign the payment again.

**Open.** `bugs/run session-key-fails-quorums-payment` shows it, and is expected to fail.
