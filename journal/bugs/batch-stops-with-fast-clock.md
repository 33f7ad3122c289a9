# A large batch stopped on a healthy ledger if the payer's clock was fast

An independent tester (a model) found it. With a clock 30 s fast, a batch of 100,000 rows ended after 13 s with 5,418 paid. Release 0.4.0 paid them all.

**Cause.** [Windows](two-homes-pay-batch-twice.md) take a row's expiry from the ledger's clock, but `Sender` still judged it by the machine's. So it sent no row again that a full pool had refused, and called each undecided after 10 s.

**Fix.** A `Sender` already reads the newest header each second while a transaction is overdue by its own clock. If that header's time rises, its age is the clock's lead, which the sender then allows for. No timer or call is new.
A lead of over two minutes is ignored, so a node that doles out old blocks can delay an `Undecided` by no more. No final answer rests on any clock.

**Not taken.** Going by the newest proven time alone. A stopped ledger never passes an expiry, so that needs a timer for standing still, and would change how long every send to a halted ledger takes.

**Cost.** With such a clock, refused rows wait a block or two until the lead is known. The tester's script now pays all rows in 17 s, and took 16 s with a true clock.

**Tests.** `TestASenderWithAFastClockTriesAgainWhileTheLedgersTimeAllows` and `TestOnlyALedgerThatGrowsShowsAClocksLead`, in `client`.

**Left.** By reading, a stall of over 10 s across a minute's end still ends a run as undecided, where 0.4.0 waited for up to 70 s. The next run pays the rest.
