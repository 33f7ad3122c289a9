# The Go client on a proven standing

## The problem

The client guessed whether a block was the newest from its own clock, and from which nodes stayed silent. A review (by a model) traced eleven open bugs to that.
The worst needed no liar and no wrong clock. With one lagging node, and the others 3.2 s late, `harbor events` printed deposits 1, 2, 3 and 7 across a takeover, and exited with 0.

A node that lags and a ledger that has stopped gave the client the same evidence. So each timeout only chose which of the two it got wrong.
Five of those bugs' entries record a fix that was undone because it broke the other case.

[The proof of standing](proof-of-standing.md) gives the client different evidence. This entry is about when the client asks for it.
[The manual](../docs/api.md#what-needs-a-ledgers-standing) has the outcome.

## Who can say that a ledger has not been taken over

| Option | Outcome |
| --- | --- |
| Only the provider, in a block after a nonce | Sound. But while the provider is down every payment is `unchecked` and no reader runs, and consumers are built to outlast that |
| Any consumer that proves Running | Wrong. A halted ledger that missed its retirement still adds a block for a late packet |
| **The provider, or a consumer that is Running within its lease** | Chosen. The provider retires a ledger only a maturity period after every lease has ended |

The header does not show the lease, so the node now puts it in the proof of the `supply` query. That costs one round trip, and none if the block has transactions.
Both witnesses are asked at once. Asking one first would need a timeout to decide when to ask the other.

## What waits for a block

A proof takes one or two blocks, so it cannot be on every path.

**A payment.** Its id is a nonce if nobody knew it before. The client cannot tell that from the bytes: an expiry that is still ahead goes by the clock, which was the old bug.
So `Sign` remembers its last 16,384 ids with their times. For bytes that were signed elsewhere, `Send` starts the proof beside the send.

**A name.** The design asked for the provider's standing. Each command is a new process, so every `balance --ledger quill` would then wait for a block.
A name is therefore a plain read if the provider says that the ledger runs, in a block within 20 s of the clock. Any other answer takes a nonce.
The clock here can only ask for more proof than a plain read has. A liar who replays a block that matches a slow clock gets a stale balance through, as it could by id. Final answers check the name again.

**A name with `--node`.** That client used to ask no other node. Its own node now needs a block to prove the name, so the provider is asked too, and the first answer decides. An id asks nobody.

**How long a proof is kept.** The first plan was 10 s from the drawing of the nonce. At 10 s blocks that is over when the proof arrives, so a reader would wait at every page. It now runs from the arrival, but for any wait beyond 30 s.
A bug script then finished a whole takeover in 9.2 s, with a maturity period of 1 s. So the time is also capped by that period, as a node's status gives it.

These are single runs of `harbor` against four validators on a busy machine. They show the number of blocks, and are no benchmark.

| Command | 1 s blocks | The same, provider frozen | 10 s blocks |
| --- | --- | --- | --- |
| `balance` by name | 0.3 s | 1.1 s | 0.1 s |
| `events --after` | 1.0 s | 1.9 s | 10.0 s |
| `tx show` | 0.7 s | 1.0 s | 6.3 s |

## What it costs

- With a third of a ledger's validators down, `events` and `history` print what they can, and fail after 13 s. They used to exit with 0, rightly or not.
- While the provider is on rules 4, a retired ledger's last transactions stay `unknown` until a takeover. The client no longer checks closings. A proof of Stopped would not do in their place:
  a block that a quorum prepared can still become final.
- A provider without a quorum proves no old set liable. Its last header used to serve for a minute.
- `Events` with a deadline shorter than a block gets pages at its next call, but never a clean end.

## What went, and what came

| | Went | Came |
| --- | --- | --- |
| Functions that guessed | 20: `isLive`, `ageOf`, `runs`, `watch`, `askUnlessItRuns`, `growsPast`, `nameHolder`, `holderAtPinnedNode`, `checkPinnedName`, `lookForSuccessor`, `mayBeTakenOver`, `askForSuccessor`, `findsLaterBlock`, `horizon`, `proveCurrency`, and five about closings | One `Inquiry`, on `light.Decide` |
| Timers that decided an answer | 6: a recent block (5 s), a block that is due (15 s), the horizon's age (1 min), the wait for a successor (1.2 s), a survey (3 s), further opinions (1.8 s) | None. Three of the six remain, and only choose whom else to ask |
| Timers that bound or hedge | | 7: a proof is kept (10 s), the wait that does not count (30 s), a proof's hedge (1 s), the provider's head start for a name (0.3 s), a name's age (20 s), a repeat (2.4 s), and the wait for a proof among nodes of 0.3.0 (3 s) |
| Methods of `client.Ledger` | 126, of which 85 were private | 88, of which 48 are private |
| Lines without tests | 6,490 in one package | About 4,900, and 2,750 in three packages below it |

I expected the client to shrink, and it grew by over 1,100 lines. The guesses were short. The layers need forwarding methods and their own comments, and the proof, proxies and the adapter for 0.3.0 are new.
What is gone is the circle: the transport used to call name resolution, which called the transport.

`Newest`, `IsFollowed` and `Survey` stay, for saving what is left of a ledger whose validators are gone. No final answer uses them.

## What testing found

Three readers resumed from their cursors for 150 s, beside two payers and 200 transactions a second. Validators were paused and partitioned, and the provider was frozen.
Of 290 runs, 286 had every payment that was confirmed before they began, and four failed with an unknown standing. None missed or repeated a deposit.

An independent tester (a model) then found three faults. Each now has a test that failed before.

| Fault | Cause | Now |
| --- | --- | --- |
| One liar ended a reader early on rules 5 | It posed as a node of 0.3.0, and replayed a block of rules 4 to a profile that had seen no later one. Its word also ended the wait for proofs after 3 s | A word below the provider's tip is refused. The 3 s begin only once over a third of the nodes have given theirs |
| Three of four commands failed behind a balancer with one frozen node | A call hedged only to other URLs | A silent URL is asked again |
| A payer could never read a ledger again, after a vote gave up its block | The profile demanded that height of every answer | The provider's record of the end lowers it |

## Limits

- A profile that has seen nothing since rules 4, and reaches only liars, can still be given an old block as a node's word. The command says that it is unproven. This goes with the adapter.
- A query can be answered from an undone block only if the provider is silent for a moment, or a slow clock makes that block seem recent. At first any such answer was taken, as true at its height. A tester then
  saw a verified balance gain a payment that a vote had given up. Now an answer that seems old makes both clients read the provider's record, and pass over nodes that are past the end. Waiting for a proof would
  close the gap, but a halted ledger could then not be read while the provider is down. ([Since mended](answers-about-blocks-given-up.md), at that price.)
- A block that was prepared before a halt can become final much later. If validators who missed a retirement do that just as a client asks, it takes the ledger for running.

## Behind a proxy, and the default fee

Connect gave a proxy's 429 the same code as a refused connection, so one answer ended a command in 0.1 s. `api.ProxyError` now tells them apart. A payment that met one stays undecided and is sent again, since the node may have got it.

The default maximum fee allowed for 1 KiB of new state, and twice the operation's bytes. An address is 20 bytes, and can add an account, an item and an index entry, of over 64 bytes each.
It now allows for 4 KiB, and 32 times the bytes. The ledger charges only for what is added, so this raises a limit and no fee. An operation that creates much from a small count still needs `MaxFee`.

## The rules in release 0.4.0

| Call | What it proves | Without the proof |
| --- | --- | --- |
| `Header`, `Blocks`, and `Query` on a running ledger | Nothing about later blocks | |
| `Query` once the block's lease has ended, by the client's clock or the node's | That the provider has not ended the ledger at an earlier block | `ErrUnknownStanding` |
| The end of `Events` and `History`, and refusing a cursor | The newest block, by a nonce that is drawn after the call began | `ErrUnknownStanding`, after the pages that it could verify |
| Each page of `Events` and `History` | That no takeover has undone the page | The same. A follower waits, and `History` ends with `ErrUnchecked` |
| A success from `Send`, `Transaction`, `CheckKept` or `VerifyReceiptAnew` | That no takeover has undone it | `ErrUnchecked` |
| `Client.Ledger` with a name | Nothing, if a recent block of the provider shows that the ledger runs. Otherwise, that the name has not passed on | An error. If no node proves anything, a remembered name still serves for signing |
| A header whose signers have been replaced | The provider's newest horizon, unless the header is linked to a newer one | An error |

There are three ways to prove that a consumer has not been taken over, and the first that succeeds decides:

1. The client holds a receipt for a transaction that this process has just signed. So a payment makes no further call.
2. The consumer is Running, and its lease has not ended. The provider retires a ledger only well after that, so a consumer stays usable while the provider is down.
3. The provider's newest block shows no successor.

The client keeps such a proof, and the provider's horizon, for 10 s, or for the network's `maturity_period` if that is shorter. A reader renews it in the background. A proof that is under way outlasts the caller's
context, so a program whose deadlines are shorter than a block is served at its next call. The end of a reader cannot be kept, so give `Events` at least three block intervals.

Nodes of release 0.3.0 prove no standing. Until a ledger is on version 5 of the rules, the client takes the highest block at which such a node answers
a query, if that is not below the ledger's tip, and calls `Options.Unproven`. It never refuses a cursor on that word, and never takes it for the height of a takeover.

An answer is proven at its height, which may not be the newest. The client takes none below the highest that it has seen, unless the provider has recorded an earlier end.
It asks two more nodes if an answer's time is over 5 s from its clock.

A series ends with a check for a takeover, which may outlast its context by 5 s. After `*Undone`, the receipts are those that the successor has.
After `ErrUnchecked`, the last success comes back as undecided. Send it again: if it succeeds, the earlier receipts count too, and if it gives `*Undone`, ask `CheckKept` about them.

When a transaction has no outcome and no new blocks come, the client asks the provider whether the ledger is retired. If so, `Transaction` does not
wait. Unless [the provider has recorded the ledger's last block](../docs/cross-chain.md#a-retired-ledgers-last-transactions), it sets `Retired` beside the status `unknown`. A send that is past its expiry ends at once, with a `*Retired` as the
cause of its `*Undecided`. The errors of `Sign` and `Send` name the retirement too.

## What each command proves

| Command | What it has proven | If no proof comes |
| --- | --- | --- |
| `events`, `history` | It has listed everything that was saved before it started | It prints what it can verify, and then fails |
| `events --after` | A cursor that it refuses is really past the newest block | It reports an outage. Keep your cursor |
| `tx show`, `tx send`, `receipt verify` | No takeover has undone the payment | The payment is `unchecked` |
| `balance` and other queries, only on a halted or retired ledger | No vote has undone the block that gave the answer | It fails. Ask again once the provider answers |

`pay` needs no extra wait, because the receipt for a transaction that it has just signed is such a proof. No proof can come while a third of the
ledger's validators are down, or while every node that you reach is behind. A wrong clock changes none of these answers.

While a ledger's nodes still run release 0.3.0, they cannot give the proof. Commands then take the nodes' word, and say so on standard error.

Name the right ledger, because any other calls the transaction `expired`. Before `tx show` says so, it looks on the other ledgers, unless you pass `--node`. It fails if the transaction is there,
if it may be on a predecessor or an earlier ledger of that name, or if the provider cannot list the ledgers. It names any unrelated ledger that did not answer, in `unchecked_ledger_ids`.
`tx send` always goes to the ledger that the file was signed for.

A retired ledger's last transactions stay `unknown` until the provider has recorded its last block.
Meanwhile `absent_through` gives the height up to which no block holds them.

After a minute of blocks without an event, `--after` and `--follow` print a JSON line of kind `reader:progress`, which is there only for its cursor.
So a quiet account's reader can resume at nodes that prune old blocks.

| Cause | Next step |
| --- | --- |
| The cursor is from a ledger with another currency, or the name that you follow has passed to one | Ask for the old ledger by its id. The new one is another asset |
| The cursor has no id and is not the start, such as `12:3`. The provider's cursors had none before 0.3.0 | Add `@` and the id of the ledger that it came from, as in `12:3@0` for the provider |
| Nothing proves which block is the newest | Keep the events and cursors that it printed, and try again |
| The ledger makes no blocks, and the provider does not say whether it was taken over | Try again. `--follow` waits |
| No node serves the retired ledger's last blocks | Start one; `--follow` waits. Validators run a retired ledger until a new one needs its ports |
| The ledger was ended or taken over before the cursor | Take back what you credited after that block, and go on from the cursor in the message |
