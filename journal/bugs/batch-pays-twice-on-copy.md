# A batch paid every row again on a copy of its ledger

**Found by.** An independent tester (a model), whose area was breaking the clients' fixes.

**How it showed.** A ledger was retired, exported and launched again. The same `pay --batch` exited 0, and bob's one row of 100 had paid him 200.

**Cause.** Batches were compared only within one currency. A ledger that never dealt with others is succeeded by a copy, which has the balances under a currency of its own.

**Fix.** `CheckOverlap` also counts a payment in an older ledger's own currency, if this currency launched after the payment. The first fix counted only ledgers that were retiring or retired.
But a running ledger can be exported too, and there the batch paid again, as a test then showed.
Nothing records what a copy is a copy of, or from which height, so the run refuses and does not skip rows. A ledger's own genesis clears it without the provider if it is older
than the payment. Otherwise the provider's silence is a refusal.

| Option | Why not |
| --- | --- |
| Count only ledgers of the same name | The manual's own example launches `mint`'s export as `mint2` |
| Remember exports in the home | The payer is seldom the one who exports |
| Count only ledgers that have ended | It spared the same airdrop on a second ledger, and paid twice on a copy of a running one. A refusal costs only another memo |
| Look for the payee in the first state | One who had spent the payment before the export is not there, and was paid all the same |

Counting running ledgers needed two more changes. A transaction is valid from about a minute before it is signed, so a batch that was paid just after a launch would have been refused
on the new ledger. If the launch falls within a saved transaction's life, its block's proven time now decides, and without that proof it counts. And a batch would again have
[waited for one on another ledger](batch-waits-for-other-ledger.md), so such a journal is read without its lock. That is sound because no copy has what is paid after its launch.

**Test.** `TestALedgerThatMayBeACopyDoesNotPayItsSourcesRowsAgain`, with the journals of both releases, and `TestABatchDoesNotWaitForOneOnALedgerThatItMayBeACopyOf`. Both failed under the first fix.
`TestAPaymentSavedJustAfterALaunchIsNotInItsFirstState` covers the block's time.

**Cost.** Rows that were paid on any ledger need another memo on one that launches later, even an unrelated one. A run reads the journals of older currencies with its sender and memo.
The comparison is between two ledgers' clocks, so it trusts that an export, a launch and its approval take longer than those differ.
