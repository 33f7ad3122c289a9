# A name is not a ledger

Ids were never reused, but almost everything that a user touched went by name. The question was what a name should mean
once it can pass to another ledger, and what a reader of events should do when a ledger ends.

## The problem

These were met by using the product as an exchange would:

- Anyone may enter a launch under a retired name, for nothing. Every look-up took the newest record of the name, so that
  launch turned a balance in the old currency to 0, and `export` and `events` said "still launching".
- A cursor was a height and an index. After a takeover under the same name, a stored cursor skipped that many blocks of the
  successor, and a running follower waited on the retired ledger for ever. Neither said a word.
- The provider refuses a first state that lacks a transfer on which it has acted. On a ledger that charges fees, those flow
  to the provider all the time, so a stale export was caught by accident. On a free ledger it was not, and the manual only
  asked validators to compare two hashes by eye.
- `Export` needed a node that knew itself to be current. A dead ledger has none, once its nodes restart or a handler loops.

## What a name means

| Option | Verdict |
| --- | --- |
| Keep a retired name for its successor alone | Not built. A ledger that never dealt with another is relaunched as a copy, usually under its own name |
| The newest ledger that has launched | Chosen. Only a quorum of validators can then move a name |

No block changes: the rule is in the queries. It reads the newest record first and then more, so a proof from a new node
still holds all that an older client reads. `ledger-detail` keeps the old meaning, because an approval is about the launch that waits.

## Where one ledger's events end

Nothing certifies a ledger's last block. The first plan was to read the predecessor as far as a few of its nodes go, and then
move on. But the nodes of a dead ledger can stand one block apart, so a lagging one would hide a deposit, which is the very fault.
And a reader could never be done with a ledger whose nodes are gone.

So under version 3 of the rules a takeover names the height of its export. The provider only stores it. Each validator checks
it together with the root, against its own export. A reader then needs exactly the blocks up to that height: with fewer it
fails, and from a cursor beyond it it learns that blocks were undone. A takeover under version 2 has no height, so for that one
the reader asks every node for its last block.

A name that passes to another currency stops a follower with an error. Going on would credit a stranger's currency as the old
one. The cost is that a copy, which is legitimate, stops it too.

The cursor's id comes last, as in `12:3@1`, so that the old form is a prefix. A cursor without one is refused only where several
ledgers have had the name.

## Who compares a first state

`consumer approve` exports the retired ledger and compares. `--force` does not skip that, since operators who approve from
another host pass it every time. The way round is `--state FILE`, which is still a comparison, with a file that the operator made.

`consumer launch` compares too. For a takeover it only warns, because validators may agree on an earlier state. For a copy it
refuses, because no validator will look.

An export names its height under a certificate, so it never needed a current node. A node now gives the state after its last
block, once it has replayed up to it, and the client asks every node which block that is. With 10,000 accounts an export took
0.1 s, and an approval 0.9 s, nearly all of it the wait for its block. With 300,000 accounts, from one restarted node of
four, they took 1.1 s and 1.6 s.

## Proving a memo

| Option | Verdict |
| --- | --- |
| Put the memo in the result, under version 3 | Not built. Earlier blocks would have no memos. Every released client would fail to verify a result with one, and each memo would be hashed twice |
| Carry the signed bytes in the receipt, and read bodies for events | Chosen. The id is already their hash, so it works for every block ever made |

The price is that a receipt with both `memo` and `transaction_body` removed still verifies. It then says nothing about the
memo, as every earlier receipt did. The other price is reading bodies. `harbor events --json` on a devnet's 37 blocks with
60,025 payments, on three cores of an AMD EPYC, two runs each:

| Filter | Before | With memos and deposits |
| --- | --- | --- |
| An account that is in no block | 0.11 to 0.13 s | 0.12 to 0.13 s |
| An account that is in 25 of the blocks | 0.14 to 0.16 s | 0.20 to 0.23 s |
| None | 0.48 to 0.56 s | 0.89 to 0.91 s |

Only the bodies of blocks that match are fetched, each run of neighbours in one call.

## One record for a deposit

An arrival is two events: one moves the funds from `chain.Abroad`, and the next has the true sender and the memo. The manual's
recipe used the first alone, so it credited a withdrawal that came back, and had no memo. The client now joins them into a
`deposit` on the first. A new kind of event would have done the same only for new blocks.

## Names and exports at the command line

- A name means the newest ledger that has launched under it. Only `consumer show` and `consumer approve` count a launch that still waits.
- While the provider is down, a running ledger proves its own name, which adds a block or two to each command. Ask for a halted or stalled one by its id.
- A follower stays with the ledger that it started on. Once that name has passed on, restart the follower or ask by id.

While the provider is down, `--asset` takes only an id that your profile knows, or the name of a running ledger. With `--sign-only`, so does `--to-ledger`.

`export` asks every node for its last block, so it also works on a ledger that has died. One node that holds that block is
enough, even one that has restarted or whose application is stuck. `--out` replaces only an earlier export of the same ledger.

| The old ledger | The new one |
| --- | --- |
| Is retired | Takes over its currency and holdings, once validators pass `--takes-over` to `consumer approve`. `consumer show` then names each ledger on the other's page. It takes no `--fund` |
| Still runs, and has had no transfer or fee | Is a copy with a currency of its own |
| Any other, or one that has been taken over | `launch` refuses it, unless `--copy` asks for a copy |
