# With a slow clock, an undone payment was called succeeded

**Closed.** The client no longer guesses: see [the client on a proven standing](../clients-on-standing.md).

**Found by.** An independent tester (a model), whose area was breaking the clients' fixes.

**How it showed.** After a forced takeover, with every node up and a clock 5 minutes slow, `tx show` said `succeeded` and `receipt verify` passed. The payee held nothing on the successor.

**Cause.** Any block in the clock's future counted as recent. So the retired ledger seemed to run, and the provider was not asked.

**Fix.** In both clients, a ledger is live only if its newest block is within 5 s of the clock, on either side. Otherwise the provider is asked. If that is silent,
[a rising height](fast-clock-pay-hangs.md) still shows that the ledger runs.

**Tests.** `TestASlowClockDoesNotMakeAnUndonePaymentASuccess` and `clock.test.ts`. Both failed before.

**Cost.** A client whose clock is over 5 s slow asks the provider about each success, as one with a fast clock does. Without the provider it waits for a block, and on a stopped ledger fails after 15 s.

## A clock that shows the time of the last block

For the 10 s in which a slow clock passes the time of the old ledger's last block, that block seemed recent, and the answer was `succeeded`. Events gave the undone deposit too.
A node that hides later blocks can choose that moment. On a devnet with such a clock, `tx show` and `receipt verify` both passed the payment, and with the fix both say that it was undone.

**Fix.** Both clients now give the provider a moment to prove a successor, also for a ledger that seems to run: 1.2 s in Go, and 2 s in TypeScript, as for a name. Its answer or its silence stands for 5 s.
A ledger with a proven successor is never live again.

**Tests.** `TestAClockThatShowsTheTimeOfTheLastBlockDoesNotMakeAnUndonePaymentASuccess`, `TestAClockThatShowsTheTimeOfTheLastBlockGivesNoUndoneEvent`, and one in `ending.test.ts`. Each fails without the fix.

**Cost.** A client that pays or reads events asks the provider one query in 5 s for each ledger. While the provider is frozen, those calls wait that moment once in 5 s.
That [starved callers with short deadlines](short-deadline-needs-provider.md), so they no longer ask.

## Still open

The bug remains if the provider is silent for that moment, or its nodes hide the takeover too. It also remains with `--node`, which asks no other node about a ledger that runs,
and for a call with a Go deadline under 5 s or a TypeScript `signal`, unless another call has found the successor. A Go call that is cancelled as it asks counts as the provider's silence.
The client then holds the same bytes, and reads the same time, as one with a right clock whose ledger has just saved the payment, and that one must answer without the provider.
Waiting for one more block would delay each such payment, and a node that hides later blocks could feign it.
`TestWithoutTheProviderAClockThatShowsTheTimeOfTheLastBlockLeavesASuccessUnchecked` and `TestInAHurryAClockThatShowsTheTimeOfTheLastBlockDoesNotKeepAnUndoneBlock` are expected to fail.
