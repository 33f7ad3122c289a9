# The explorer showed an issued currency's decimals on one page only

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** 12.50 USD read as "1,250" on the account's and the transaction's pages.

**Cause.** Only the card of the currency had its terms.

**Fix.** The page reads each currency's terms once, and writes every amount through `Money`. If they cannot be read, it says "units". A frozen or paused balance has a badge. A builder's own arguments stay plain numbers, since they may count anything.

**Test.** The test of an issued currency now also reads the balance and the activity, in `web/explorer/test/answers.test.ts`.

**Cost.** One query for each ledger when the page opens, and one for each balance that is not zero.
