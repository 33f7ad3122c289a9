# A `--search-since` in the future turned the search off

Found by an independent tester (a model).

**How it showed.** A home had lost its `batches` folder, and the payer gave a date with a wrong year. A row of 100 paid 200, and the command exited with 0.

**Cause.** The search passed over every block before that date, and nothing compared the date with the ledger's time.

**Fix.** The search ends at a proven newest block. If that block is from before the date, the file is refused.

**Test.** `TestASearchCannotBeginAfterTheNewestBlock`.

**Cost.** None. A wrong date that lies in the past is still taken at the payer's word.
