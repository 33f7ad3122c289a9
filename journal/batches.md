# Paying a batch once, and signing offline

## A batch

A transaction has no sequence number, so the ledger cannot tell a second payment from a retry that was signed afresh. Whoever pays must remember.

`pay --batch` flushes each signed transaction to a journal before any node sees it. A later run sends those same bytes, and signs afresh only after a
proven failure or expiry. Deriving the transactions from the file would need no journal, but they expire within two minutes.

**What makes a batch the same** is its ledger's currency, sender, asset, memo and sorted rows. The file's bytes would not do: saving it again from a
spreadsheet, or sorting it, would pay everyone twice. The ledger's id would do the same after a takeover. The price is that next month's identical
file pays nobody until it has another `--memo`. The command says so, and that is the safe way to be wrong.

The likeliest slip is to mend a failed row and run the file again, which makes it a new batch. So the home also notes the path of a file that is
partly paid, and refuses it with other rows. That was not enough: [batches now compare their rows](bugs/gap-changed-batch-pays-twice.md) too.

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

## When two runs are one batch

The file is the table that `--fund-file` takes, with up to 250,000 rows, and an account may repeat. Each row is
one transaction, with the `--memo` and `--asset` that you give. Nothing is sent unless the sender can pay every row, and the fees that its credit does not cover.
With `--json`, `payments` has each row's `status`, and its transaction's `id` and `height`.
A row that a takeover may have undone is `unchecked` while the provider does not answer, and is not counted in `paid`.

Give each regular payout its own memo, such as `--memo 2027-01`. Two runs are the same batch if they have the same ledger, sender, asset, memo and rows, in any order.

| You run | It does |
| --- | --- |
| The same rows again, even from another file | It pays only those that are unpaid. A row that failed is tried again |
| The same rows with another `--memo`, such as next month's | It pays them all |
| Other rows, of which one has the account and amount of an earlier batch's payment with the same memo | It refuses. Leave that row out, or give another `--memo` to pay it again |
| A file of which nothing was paid, with other rows or flags | It pays them, once all that was sent before is proven to have failed or expired |
| A partly paid file with a row changed | It refuses. Put the unpaid rows in a file of another name |
| A file that another process is paying with another ledger, asset, sender or memo | It refuses |
| The same rows on a successor that has taken over | It pays those that the successor's first state does not include |
| The same rows and memo on another currency's ledger that launched after they were paid | It refuses, since that one may be a copy that has those payments. If it is not, give another `--memo` |

Batches with the same ledger, sender, asset and memo run one at a time.
Nothing is signed while this machine's clock disagrees with the ledger's newest block.

## Tables that are refused

The header is optional. With one, other columns are ignored. Harbor refuses a table that could be read in two ways:

| Refused | Why |
| --- | --- |
| An account that appears twice | The second may be a slip |
| `1,500`, `1.500` or `1.5E+06` as an amount | Countries and spreadsheets read these differently |
| `alice,1,500` or `alice,12,50 €` under `account,amount,note` | The note may be part of the amount. If it is a note, write `alice,"1",500` |
| A row with fewer cells than the header, if another column holds numbers | The amount may be the missing cell |
| A quoted cell over several lines, of which one reads as a row | A stray quote may have swallowed that row |
| A second column of accounts, as in `Account,Recipient,Amount` | Either could be the payee |
| A second column of numbers under a title such as `Net amount` or `Payout` | Either could be the amount. Only common English titles are known |
| Any second column of numbers or with such a title, if the amounts are under `balance`, `funds`, `value` or `tokens` | The same |

## What a vault can sign and verify

A machine with no network can sign payments and transfers, and verify receipts, once it has joined from a fresh network file. That file
lists every ledger that had launched when it was exported. Give `--asset` and `--to-ledger` as ids there, since a name may have passed to another ledger.
Only `provider`, and the name in `--ledger` as the asset, need no id.

The vault can verify a receipt only if its signers hold over a third of the power in the file. So a receipt from after a large move of stake needs a newer file.
For one from before it, run `receipt verify` in the online home, then export and join again. The file carries the hashes of the last 1,024 blocks that its home has proven in this way.
