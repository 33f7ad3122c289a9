# The explorer's block page called an undone payment succeeded

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** After a forced takeover, a payment that the successor lacks was `undone` on its own page, `succeeded` on its block's, and unmarked in the payee's activity.

**Cause.** Only the transaction's page asked where the ledger had ended.

**Fix.** All three pages share `useLastHeight` and `fateOf`. A block's page also calls a transfer `sent`, since it may yet come back.

**Test.** "a payment past a ledger's end is undone on its block's page and in its payee's activity", in `web/explorer/test/takeover.test.ts`. The word `sent` has its test in `answers.test.ts`.

**Cost.** One more query of the provider on a retired ledger's pages.
