# A batch paid every row again on a copy of its ledger

**Found by.** An independent tester (a model), whose area was breaking the clients' fixes.

**How it showed.** A ledger was retired, exported and launched again. The same `pay --batch` exited 0, and bob's one row of 100 had paid him 200.

**Cause.** Batches were compared only within one currency. A ledger that never dealt with others is succeeded by a copy, which has the balances under a currency of its own.

**Fix.** `CheckOverlap` also counts a payment in another ledger's own currency if that ledger is retiring or retired, and this currency launched after the payment became valid.
Nothing records what a copy is a copy of, or from which height, so the run refuses and does not skip rows. A ledger's own genesis clears it without the provider if it is older
than the payment. Otherwise the provider's silence is a refusal.

| Option | Why not |
| --- | --- |
| Count only ledgers of the same name | The manual's own example launches `mint`'s export as `mint2` |
| Remember exports in the home | The payer is seldom the one who exports |
| Count every ledger that is older | The same airdrop on a second ledger would be refused while the first runs on |

**Test.** `TestALedgerThatMayBeACopyDoesNotPayItsSourcesRowsAgain`, with the journals of both releases.

**Cost.** Rows that were paid on a ledger that has since ended need another memo on any newer ledger, even an unrelated one. A copy of a ledger that still runs is not
recognised, and the batch pays there again, in the copy's currency. A run reads the journals of older currencies with its sender and memo, and waits for such a batch if it is running.
