# One run with a fast clock blocked a batch for as long as the clock was wrong

**Found by.** An independent tester (a model), in the area `clients`.

**How it showed.** After one run with a clock that was an hour ahead, every run with the right clock was refused as `expiry_too_far`.

**Cause.** The batch recorded transactions that were valid only an hour later. It must not replace them before they are proven expired.

**Fix.** `payouts.CheckClock` compares the expiry with the ledger's newest block before anything is signed. It refuses if the transaction would not be valid within a block and 10 s,
or has expired already. Rows that the last release recorded in this way stay open, since they could still be saved, and the error says until when.

**Test.** `TestNothingIsSignedByAClockThatTheLedgerContradicts` tests the rule. No test runs the command under a wrong clock.

**Cost.** A batch on a ledger that has made no block for over 70 s now fails at once, and leaves no open row. `pay --sign-only` cannot check, since it must work offline.

Taking the expiry from the block's time was the other suggestion. The sender goes by the local clock, and would take such a transaction for overdue and never send it twice.
