# The TypeScript manual said to sign afresh after `already_done`

An independent tester (a model) found it. A program that chose its own salt and followed the manual paid a payout of 25 twice.

**Cause.** The failure `already_done` is new in 0.5.0, and the only one after which the payment has been made. Two pages got that exception. The TypeScript table, Go's comments, both clients' errors and the explorer did not.

**Fix.** They all state it, also for a transaction whose predecessor failed that way, since its twin may have succeeded. The ledger and the clients' conduct were right.

**Test.** `TestASeriesThatStopsAtAnAlreadyDoneDraftWarnsAgainstSigningAfresh`, in `client`. No test reads the manual's table, but the tester's script did, and now pays 25.

**Cost.** None.
