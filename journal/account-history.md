# An account's history

## The problem

`harbor events --account` reads every result of every block, since only that proves that none was left out. That takes minutes for each day of a loaded
ledger. It also starts from nothing, so an account that was funded at the launch never adds up.

## What we chose

**A command of its own.** An index is a node's word on which blocks matter, and deposits must not rest on that. So `events` is unchanged, and
`history` proves what it can: each line, the opening balance under the first state's root, and that they add up to today's balance. Deriving the
opening balance backwards would have needed no first state, but then an omitted deposit would only shift the first line. It has since come to [prove that no line is missing](bugs/known-13-history-omits-lines.md), and the figures below are those of `--trust-index`.

**The index holds heights, not events.** That is 13 bytes for each account in each block, about 50 KB for a loaded block. Each block that matches is then
read and hashed for its proof. Storing events would be quicker for a busy account, but they could not be verified.

**Sorted files, merged eight at a time.** The index is only appended to, is read by prefix, and can always be made again. So it needs no log, no
deletes and no transactions, and takes about 440 lines. We did not try an embedded database, which every validator's program would have had to carry.

**A checksum for each 256 postings.** The first format had none, and one flipped bit made a search return none of an account's 85 blocks, with no error.
One checksum for a whole file would have had every start read the whole index, and would miss later damage. So a search checks each page
that it reads, including those that only steer its bisection. The node indexes a damaged file's blocks again.
`BenchmarkLoadedBlock` over 3,600 blocks, once each: 4.8 ms a block before and 4.5 ms after, and 2.2 ms for the search in both.

## Figures

From a devnet of four validators and a follower that shared three cores, after 100,000 payments and a minute at 2,000 tx/s:

| History | Time |
| --- | --- |
| 2 payments | 0.05 s |
| 56 payments, nearly all in loaded blocks of their own | 0.18 s |
| 100,000 payments in about 20 blocks | 1.2 s |

So the time follows the account and not the ledger: about 3 ms for each loaded block that names it. An account in more than 300 such blocks takes over a second.
`BenchmarkLoadedBlock` indexed an hour of loaded blocks in 17 s, and a search of that took 2 ms. We have not run an index of a whole day.

## A year of history

A year at 2,000 payments a second is 31 million blocks, and 1.6 TB of index. Reading every block for one account would take 20 to 40 hours. These figures are worked out, and we have not run a year.

**Merges stop at level 3.** They had no limit, so one could rewrite most of the index. One damaged file also discarded every later one, which is up to a year of indexing.

| Top level | Largest file | Files after a year | Pages read by a search of all |
| --- | --- | --- | --- |
| 2 | 0.44 GB | 3,800 | 65,000 |
| 3 (chosen) | 3.5 GB | 470 | 9,400 |
| 4 | 28 GB | 60 | 1,400 |

At level 3 a damaged file is 67,000 blocks, or five minutes of indexing. At level 4 it would be forty, during which the node gives no history. The later files are kept, and join again when the gap is filled.

**A period is found by bisecting headers,** about 25 verified ones for a year. A call that maps a time to a height would save those round trips, but the client would still have to verify two headers.

**A period's opening balance is worked out backwards.** Our first plan took the lines before `--since` from the index, and checked only the period and the final sum. A node could then leave out
one line before the period and its opposite after, and every balance in the statement would be wrong. Nodes keep no past state, so the client reads on to the newest block before it prints anything.

**`events --trust-index`** asks the index for heights, and then reads those blocks whole. So its lines have cursors, which those of `history` cannot.

## What a history proves

The first line is the `opening_balance`. Each later one is an event, with its `change` and the `balance` after it, and [`holdings`](bugs/explorer-rows-do-not-add-up.md) for other ledgers' currencies.
A successor's history starts from what it took over, so ask for its predecessor by id.

The command fails if a line is missing or a takeover has undone one. To prove that none is missing, it reads every block, which takes minutes for each day of a loaded ledger.
With your own node, `--trust-index` reads only the blocks that name the account. A node could then leave out lines that cancel each other.
`events --account` takes that flag too, and there a node could leave out any line.

A day starts at midnight in UTC; a time names its zone, as in `2027-01-31T09:30:00+01:00`. The period ends just before `--until`. Neither command reads a block before `--since`.
The opening balance is then the one at `--since`. `history` works it out from today's, so it first reads on to the newest block. With `--trust-index`, that balance rests on the node's word.
In Go, these are `client.Statement` and the `Period` of an `EventFilter`.
