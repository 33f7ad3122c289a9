# `pay --batch` refused a sponsored sender who could pay

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** With a fee of 1, a sender with 30 and a credit of 10 was told that rows of 10 and 20 "need 32".

**Cause.** The check before a batch took all fees from the balance.

**Fix.** It takes the sender's credit off the fees, and never off the rows.

**Test.** `TestFeeCreditPaysABatchsFeesAndNoRow`.

**Cost.** One query for each run.
