# Paying a batch once, and signing offline

## A batch

A transaction has no sequence number, so the ledger cannot tell a second payment from a retry that was signed afresh. Whoever pays must remember.

`pay --batch` flushes each signed transaction to a journal before any node sees it. A later run sends those same bytes, and signs afresh only after a
proven failure or expiry. Deriving the transactions from the file would need no journal, but they expire within two minutes.

**What makes a batch the same** is its ledger's currency, sender, asset, memo and sorted rows. The file's bytes would not do: saving it again from a
spreadsheet, or sorting it, would pay everyone twice. The ledger's id would do the same after a takeover. The price is that next month's identical
file pays nobody until it has another `--memo`. The command says so, and that is the safe way to be wrong.

The likeliest slip is to mend a failed row and run the file again, which makes it a new batch. So the home also notes the path of a file that is
partly paid, and refuses it with other rows. That was not enough: [batches now compare their rows](bug-gap-changed-batch-pays-twice.md) too.

**A damaged journal paid rows again.** A journal takes its first bad record for a torn write and drops the rest, so one flipped bit made all later rows
look unsent. A second file now holds the journal's size as of the last sending, and a journal that is shorter is refused.

Rows that are alike and are signed in one millisecond differ only by a salt of 32 bits. Two could have shared a transaction, and both counted as paid.
A run now signs again if an id repeats.

Each row is one transaction. Sixteen rows could share a fee, but one bad row would fail the other fifteen.

On a devnet of four validators on three cores, 3 rows took 0.7 s. A file of 100,000 was killed after 4 s, and the rest took 14 s. Its journal has 55 MB.

## The fee of a transaction that is signed offline

It used to accept a fee of 0, with a warning, so on any real ledger it could not be saved. We weighed three cures:

| Cure | Why not, or why |
| --- | --- |
| Refuse without `--max-fee` | It breaks scripts that sign offline today |
| Use the fee that the network's file names | A vote can raise it before the transaction is sent, which with `--expires-at` may be weeks later |
| Accept any fee, and say so | Chosen. The ledger charges its own fee whatever the limit, and only a quorum can raise that |
