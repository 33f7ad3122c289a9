# An accepted payment was dropped when its sender spent elsewhere

**Found by.** An independent tester (a model).

**How it showed.** On a ledger with a fee of 1, an account with 1,000 paid 500 through one node, and 400 and 300 through another. All three were accepted. The third should have been saved as failed.
Where the first reached a block alone, the third expired instead: 1 to 8 payments in each run of 900 to 2,700. No funds were lost.

**Cause.** The door takes a sender's transactions only while its funds cover all their amounts. The pool applied that test again after every block, though only the fee decides whether a block may hold a transaction.

**Fix.** A client's transaction stays for as long as its own fee can be paid. Leaders still take only what the funds cover, so it waits until those before it have run.

**Cost.** Its node forwards it in vain for a block or two. A sender could make that last, with payments that are sure to fail. So each such block counts as waste toward the leash, which then holds every sender to a few transactions more than it has had saved.
That harmed other senders, and [was changed](uncovered-bids-drain-one-a-block.md).

**Test.** `TestAnAcceptedPaymentIsSavedThoughItsSenderHasSinceSpentElsewhere` failed before.
