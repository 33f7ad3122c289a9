# Two homes that paid one batch at once paid it twice

It was known, and wrongly listed as a limit by design.

**How it showed.** Two homes ran one file at the same time, or a restored home ran it while the first run's payments were still in a pool. Each row was paid twice.

**Cause.** [The search of the ledger](bug-restored-home-pays-batch-twice.md) sees only saved payments, and each home gave a row a random salt and an expiry from its own clock.

**Fix.** The ledger's time is cut into windows of a minute, and within one every home makes the same transaction for a row. A ledger applies an id once.

- The expiry is the end of the window that the search has reached. So all transactions of earlier windows have expired, and the search has seen those that were saved.
- Before it signs for a later window, a run searches on. It stops if another has paid a row that it still owes.
- The salt comes from the batch's name and the row's place. After a failure within the window, it moves on by a fixed step. A home that has not heard of the failure sends the failed transaction, and learns of it.

Such an id can be foreseen, so its receipt no longer serves the client as proof that the ledger is running.

| Option | Why not |
| --- | --- |
| A salt from the row alone | Two different files with one row in common would both report it as paid, though only one payment was made |
| A salt that counts a row's tries over all windows | A restored home does not know that count |
| Wait two minutes before each batch | It does nothing for two homes that start together |
| A mark in the ledger's state | Exact, but it needs new rules, and state that somebody pays for and deletes |

**Still open.** The two runs must sign the same bytes. They do not if they have different files, a different `--max-fee` or `--payer`, or an `--expires-in` other than a minute, or if the ledger's prices change between their starts.
Release 0.4.0 signs at random. In those cases only saved payments are seen, as before. `TestTwoHomesThatAllowDifferentFeesPayEachRowOnce` is expected to fail, and a mark in the state would mend it.

**Test.** `window_test.go` in `payouts`, and `TestTwoHomesThatPayOneBatchAtOncePayItOnce` with the real program.

**Cost.** A run that starts in a window's last 5 s waits for the next. A transaction lives for the rest of its window and not for a whole minute, so more expire, and are signed again at once. A long run searches once a minute.
