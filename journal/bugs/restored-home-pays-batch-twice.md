# A batch was paid again after its home was restored from a backup

Found by an independent tester (a model).

**How it showed.** A home was copied, a batch was paid, the copy was put back, and the same command was run. A row of 100,000 paid 200,000, and the command exited with 0. A batch's folder that kept only [a part of its journal](batch-cut-copy-pays-twice.md) did the same.

**Cause.** Only the home recorded what was paid. [An earlier entry](batch-lost-journal-pays-twice.md) had ruled out a search of the ledger because nodes may prune, but by default none does.

**Fix.** Before a run signs anything, `Batch.CheckLedger` reads the sender's events, on the ledger and on those that it took over, up to a proven newest block. It refuses if the sender has paid a due row's account and amount, in the same asset and with the same memo. The report gives those rows as paid, each with its transaction. If blocks cannot be read, it refuses too.

What it finds goes into a journal under `outlays`, for every memo, so a home reads each block once. Each record holds its own cursor, so an older copy of that journal only means more reading. A takeover that undoes the cursor's block empties the journal.

| Option | Why not |
| --- | --- |
| A mark in the ledger's state for each batch | Exact and quick, but a new operation and fee, and blind to every batch that was paid before it existed |
| Search only recent days | Any limit lets an older batch be paid again, unasked |
| Keep only a cursor | After a restore, another batch would move it past the forgotten one |
| Use any node's index | It can leave payments out. `--trust-index` is for a node of one's own |
| Pass over the rows that match, and pay the rest | The earlier payment may have been for something else, and a row would silently go unpaid |

**What remains.**

- A payment that still waits in a pool is in no block. [Another fix](two-homes-pay-batch-twice.md) covers that.
- Payments on a ledger of which this one is a copy are known only from the home.
- A file in which every row's account or amount was changed repeats no payment, and is paid. Refusing every account that the memo has paid before would also stop each second payout without a memo.

**Test.** `search_test.go` in `payouts`, and `TestARestoredHomePaysNoBatchAgain` with the real program.

**Cost.** A run that has rows to pay first waits a block or two for a proof. A sender's first batch in a home reads the whole ledger, which takes minutes for each day of a loaded one, and later ones read what is new. Where no node has those blocks, the payer must give `--search-since`. A row that repeats a single payment with the same memo is refused too. The journal takes about 52 bytes for each payment.
