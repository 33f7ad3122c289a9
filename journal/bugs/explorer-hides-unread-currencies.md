# The explorer showed no foreign funds where it had failed to read them

**Found by.** An independent tester (a model), reading the code in the area of clients and connectors.

**How it showed.** When a ledger's node did not answer, an account's card "Other ledgers' currencies" vanished, or lacked that ledger's rows, or kept old ones. Nothing said so.

**Cause.** The card took each reading's value and ignored its problem.

**Fix.** It names each ledger that it could not read, and says why.

**Test.** "an account's page does not pass over other ledgers' currencies that it could not read", in `answers.test.ts`.

**Cost.** While a ledger is down, every account's page has the card.
