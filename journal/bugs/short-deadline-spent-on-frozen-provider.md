# With a short deadline and a frozen provider, a Go reader of events never passed its first deposit

**Closed.** The client no longer guesses: see [the client on a proven standing](../clients-on-standing.md).

**Found by.** An independent tester (a model), checking the last fixes to the clients.

**How it showed.** The provider's nodes were frozen, and a client polled `Events` on a running ledger with a deadline of 1 s. None of 12 polls ended.

**Cause.** A deposit needs the ledger's currency. `Currency` gave the provider 1.2 s before it asked the ledger, which can prove the same. The deadline ended first, so nothing was remembered.

**Fix.** A ledger that has shown a recent block is asked first, as in TypeScript.

**Test.** `TestAReaderInAHurryGetsItsDepositWhileTheProviderIsFrozen` failed before. It runs in `testing/synctest`, where only the frozen node can use up a deadline.
So does `TestByDefaultTheProviderGetsASecondToProveASuccessor`, which fails if the brief question about a successor gets no time. No test had noticed that.

**Cost.** If a ledger freezes within 5 s of its last block, the first question about its currency waits out the client's patience before it goes to the provider.

## What stays open

The tester found these too, while the provider is frozen. Each gives an error, and no wrong answer.

| Call | Deadline | Served |
| --- | --- | --- |
| Go `Client.Ledger` with a remembered name | 1 s | 0 of 5 |
| Go `VerifyReceiptAnew` | 5.2 s | 0 to 2 of 5 |
| TypeScript `client.ledger` with a name, also if the provider is down | 1.8 s | 0 of 5 |
| TypeScript `verifyReceipt` | 1.8 s | 0 of 5 |

`TestInAHurryARememberedNameOpensWhileTheProviderIsFrozen` and `TestInAHurryAReceiptVerifiesWhileTheProviderIsFrozen` are expected to fail.

**Attempt.** In Go, a brief look-up got at most half of the time that was left, and `VerifyReceiptAnew` asked for the provider's header only briefly. Both tests then passed.
But with a provider that answers in 0.7 s and a slow clock, a name opened the retired ledger in place of its successor: `TestInAHurryASlowProviderDoesNotGiveANameBackToARetiredLedger` failed.
A slow provider would also leave a receipt to an old checkpoint, which may accept a forgery. A wrong answer is worse than an error, so the attempt was undone. None was made in TypeScript.
