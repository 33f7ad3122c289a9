# Two homes that paid one batch at once paid it twice

It was known, and wrongly listed as a limit by design.

**How it showed.** Two homes ran one file at the same time, or a restored home ran it while the first run's payments were still in a pool. Each row was paid twice.

**Cause.** [The search of the ledger](restored-home-pays-batch-twice.md) sees only saved payments, and each home gave a row a random salt and an expiry from its own clock.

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
| A lasting mark in the ledger's state | Exact, but it needs new rules, and state that somebody pays for and deletes |

**Another fee or payer.** Two runs did not sign the same bytes if they had another `--max-fee` or `--payer`, or if prices changed between their starts. From version 6 of the rules, a transaction that succeeds and expires at a whole minute
saves a second id, of its body without those. A later one with that id fails as `already_done`. Its run then searches, [records the row as paid](both-homes-refused.md), and goes on. An `--expires-in` of over a minute now uses the windows too.
The second id lies among the recent ones, so it needs no new state and no deletion. A failure saves none, or a session could use that to stop its owner's batch.

**After a failure.** One home could be at a row's second salt, and another, with another fee, at its first. Both succeeded. The step is now 2^28, and the second id leaves out those top four bits, so all tries of a row share it.

**A short `--expires-in`.** Such a run drew its salts, and used no windows. It now waits until no more than its lifetime is left of the window, and then signs what every other home does.
Refusing the flag would break scripts, and ignoring it would leave a payment valid for longer than its payer was told. Matching any two expiries within a minute would need a second id for every transaction.

**Test.** `window_test.go` in `payouts`, where `TestTwoHomesThatAllowDifferentFeesPayEachRowOnce` and `TestARowThatHasFailedForOneOfTwoHomesWithDifferentFeesIsPaidOnce` failed before, `namesake_test.go` in `ledger`, and `TestTwoHomesThatPayOneBatchAtOncePayItOnce` with the real program.

**Cost.** A run that starts in a window's last 5 s waits for the next. A transaction lives for the rest of its window and not for a whole minute, so more expire, and are signed again at once. A long run searches once a minute.
Each row costs nodes one more hash and one more id for two minutes. The slower home pays the fee of each row that fails.
A run with a short `--expires-in` waits for up to a minute, and pays only in that part of each.

## What no fix can reach

Two homes that start together see the same ledger, so each signs what it would sign alone. Only the ledger can then stop one. Before version 6 of the rules it runs any two transactions whose ids differ, and those rules cannot change, since their blocks must replay.
The ids differ if the payers or the highest fees do, which the users chose. Release 0.4.0 draws its salts, so no ledger can tell its row from a second payment that was meant. Nor can it for a row of another file.
