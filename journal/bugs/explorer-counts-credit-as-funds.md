# The explorer counted fee credit as funds

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** A sponsored account's rows added up to 90, where its balance was 70.

**Cause.** The account's stream has the event of the sponsorship, but the funds went to the pool of credit.

**Fix.** That row names its amount in words, outside the column that adds up. The credit stands beside the balance.

**Test.** "fee credit stands beside the balance, and is no row's amount", in `web/explorer/test/answers.test.ts`.

**Cost.** One more query for each ledger on an account's page.
