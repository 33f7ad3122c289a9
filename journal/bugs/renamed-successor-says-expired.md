# `tx show` on a successor of another name called a saved payment expired

**Found by.** An independent tester (a model), in the area of the clients, by reading. It was then shown on simulated ledgers behind the real API and command, and not on a devnet.

**How it showed.** quill saved a payment, and was taken over by heir. With quill's nodes gone, `tx show --ledger heir` said `expired` and exited with 0, though heir's balances had the payment. Only a line on standard error said that ledger 1 could not be checked.

**Cause.** Only a ledger of the same name had to rule the transaction out. Any other was taken for a slip of `--ledger`, and its silence was only listed. But a user who asks a successor has made no slip, whatever its name.

**Fix.** Predecessors, as far back as the transaction's time, count as namesakes do. Unless they prove that they lack it, `tx show` fails and names the ledger to ask. So does `transfer show`.

**Test.** `TestAPaymentOnASilentPredecessorOfAnotherNameIsNotCalledExpired`.

**Cost.** One more query of the provider, if a ledger with a lower id was retired in or after the transaction's time. The libraries are unchanged: they answer for the ledger that they are asked about, unless its name is in doubt.
