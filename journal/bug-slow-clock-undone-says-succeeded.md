# With a slow clock, an undone payment was called succeeded

**Found by.** An independent tester (a model), whose area was breaking the clients' fixes.

**How it showed.** After a forced takeover, with every node up and a clock 5 minutes slow, `tx show` said `succeeded` and `receipt verify` passed. The payee held nothing on the successor.

**Cause.** Any block in the clock's future counted as recent. So the retired ledger seemed to run, and the provider was not asked.

**Fix.** In both clients, a ledger is live only if its newest block is within 5 s of the clock, on either side. Otherwise the provider is asked. If that is silent,
[a rising height](bug-fast-clock-pay-hangs.md) still shows that the ledger runs.

**Tests.** `TestASlowClockDoesNotMakeAnUndonePaymentASuccess` and `clock.test.ts`. Both failed before.

**Cost.** A client whose clock is over 5 s slow asks the provider about each success, as one with a fast clock does. Without the provider it waits for a block, and on a stopped ledger fails after 15 s.

## Still open

For the 10 s in which a slow clock passes the time of the old ledger's last block, that block seems recent, and the answer is `succeeded`. A node that hides later blocks can choose that moment.
While the provider is down, such a node can also feign a rising height to a slow clock. `TestAClockThatShowsTheTimeOfTheLastBlockDoesNotMakeAnUndonePaymentASuccess` is expected to fail.

Nothing that the ledger shows tells this from a right clock and a running ledger. Asking the provider about every success would, while it is up, but each payment would then wait for a frozen provider. That was not tried.
