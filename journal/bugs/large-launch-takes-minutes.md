# A launch of a large state took ten times as long as in 0.4.0

**Found by.** An independent tester (a model).

**How it showed.** With 1.5 million accounts a launch took 143 s and a takeover 158 s, against 15 s and 13 s. It was a regression, and was never released.

**Cause.** A new check walked every balance through a view, which seeks each one anew. On a paged state each seek loads a page.

**Fix.** It walks the entries once.

**Test.** No test asserts on speed, and `TestALedgerWithAFeeFundsSomebodyWhoCanOpenItsSharedAccounts` covers the result. The tester's script now launches 1.5 million accounts in 16 s (one run, on a busy machine).

**Cost.** None.
