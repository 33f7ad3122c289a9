# The application interface

## The problem

A builder's code runs on every validator and must give the same state on each. It must not reach the
validator set or the evidence, and users should get verified answers from it without the builder writing
proof code. The test of the interface was to write Tessel, Brightwater and an auction on it, with no
internal package.

## What was chosen

These were decided by argument; only the chosen option was built.

| Question | Chosen | Left |
| --- | --- | --- |
| State | Typed `Map` and `Cell` in one namespace, over the one canonical codec | Raw keys and bytes, which make each builder invent an encoding and a key order |
| Funds | A bank outside the application, which can move and burn but not make | Balances as application state: no tool could trust `transfer` events or the supply |
| Verified reads | The node proves all that a query read, and the client runs the same function over the proof | A proof format for each query |
| Failures | A short code in the receipt, with the wording in the command | Error text under the hash, where a reworded message forks the ledger |
| Events | One flat shape with `from`, `to`, `amount` and `subject` | Typed events, which a tool cannot filter by account without the application |
| Isolation | Go, compiled into the builder's own `harbor`, with metered state and recovered panics | A sandbox. The price is that an endless loop stops that ledger |

Running the query on the client has a cost: `harbor query` needs the builder's program, and a query must
fit a work budget, so lists come in pages.

## Catching non-determinism

The obvious kit runs each block twice. A throwaway program walked a Go map of two entries, the smallest
mistake that a builder can make, and counted how often a number of runs saw both orders (Go 1.26, 100,000
trials each):

| Runs | 2 | 3 | 10 | 42 |
| --- | --- | --- | --- | --- |
| Caught | 22% | 33% | 74% | 99.6% |

So `apptest` runs each block 42 times, on drafts that it throws away. One run is inside `testing/synctest`,
whose clock starts in 2000, because all the others fall within the same second of the real one. The run
that counts is on a state reloaded from a snapshot. The property tests of items and lending take under two
seconds each with all of that.

## What using it showed

- **An owner with no funds could not act.** A ledger refuses senders that it has never seen, and it knew
  an account only by its balance. A newcomer who was given an item could never pass it on. `OpenAccount`
  came from that, and the kit applies the same rule about senders.
- **A nil `*Failure` escaped the recovery.** A handler that returned or panicked with one gave an error whose
  methods dereferenced nil later, outside any `recover`. The interface's unit tests found it.
- **Solvency needed an invariant, not a check.** With interest paid out first, a liquidator of a long-neglected
  loan could take more than the pool held for it. Working through an example showed this before any code.
  A debt now stops at its deposit and the bonus comes only from the rest, which also rules out overflow.
- **A deposit is not bounded by the supply**, since borrowed funds can be deposited again. It has its own check.

Interest is simple and stored with each loan, not compounded through a shared index. No block writes
anything for it, and a borrower can check the sum by hand.

## What an operation costs

`go test ./apps -run xx -bench Block -benchtime 100x -count 3 -cpu 1` decodes, applies and hashes 2,000
operations spread evenly over a million accounts. It ran on one core of a shared 32-core AMD EPYC machine
that was busy with other work, and leaves out signatures and the commit.

| Operation | Entries written | ms a block, three runs |
| --- | --- | --- |
| Pay | 2 | 35, 31, 29 |
| Borrow, with interest | 3, one of them the pool's | 34, 35, 34 |
| Give, among a million items | 3 | 71, 66, 56 |

A profile of `give` puts most of the time in walking and rehashing the tree. Two of its three writes keep the
index by owner. The index stays, because without it no proof could show that a list of an owner's items is
complete.

## The rules of the built-in items and loans

An item's id is used once, even after a burn. Anyone may mint, so check an item's `minter`. An item has up to 16 attributes, which
never change. An attribute's name has up to 32 bytes, and its value up to 128. A purchase succeeds only at the
stated price, and if several buyers race, one wins. `item cancel`, or any change of owner, ends an offer.

| Term, set at launch | Default | Meaning |
| --- | --- | --- |
| `--loan-limit` | 50% | The share of a deposit that may be owed |
| `--interest-rate` | 0% | Simple yearly interest by block time, rounded up at each change, and paid to the launcher |
| `--liquidation-bonus` | 5% | What a liquidator gains |

`repay` takes interest first, and never more than is owed. When interest takes a debt past its limit, anyone may run
`loan liquidate --borrower alice`. The liquidator repays the debt, and takes the same amount plus the bonus from alice's
deposit. A debt never grows past its deposit. Deposits earn nothing.

## Corners of the interface

`Init` runs once, when `consumer launch` builds the ledger's first state. It gets the JSON of `--init`, or of the file that `--init @settings.json` names.
An unknown field is refused, and so is the launch if `Init` returns an error.

`Sender` is the launcher, and the accounts of `--fund` have their funds. The ledger has no id, height or time yet, so those are zero, and events are dropped.
A launch from `--state` does not run `Init` again.

If your program has several applications, give each its own package. A collection belongs to the application whose operations or queries
are declared in the same package, or else in the nearest package above it. If there is none, it counts for all of your applications.

For an escrow, `chain.ReservedAddress` gives an account that has no key. Name it in the application's `IsKeyless`, as the example does,
so that no user can lose funds by paying it. A launch cannot `--fund` it either, unless `IsKeyless` is false for it while `View.Height` is 0.

Each mark on an operation, such as `.Since(2)` or `.Vital()`, returns the marked operation. On another package's, such as `payments.Pay`, that is a copy,
so list what it returns in `Operations`.

The application's `OnArrival` runs when a transfer is in its recipient's account, after the block's transactions. It gets the
origin, the sender, the asset and a memo. Anyone can send any asset to any account, so check `To` and `Asset`. If it returns an
error or panics, all is undone and the funds go back. `OnReturn` runs when a transfer from your ledger is back, and cannot refuse it.
Each may do 1,000 units of work. A transfer to an account that your `IsKeyless` names goes back, unless `OnArrival` moves the funds on.
`IsKeyless` affects what a block does, so on a running ledger change it only with a new version, behind a check of `View.Version`.

On a full ledger, a transaction that adds to the state fails. If that would keep users from taking their funds out, mark the
operation `.Vital()`. What a vital operation adds is neither refused nor priced, so the operation itself must keep it bounded. When one call of it
could be repeated without end, have the handler call `c.WaiveVital()`, and that transaction is limited and priced like any other.

## A native program's versions, loops and crashes

1. Raise `Version`. Put each change of behaviour behind `if c.Version >= 2`, and mark each new operation
   with `.Since(2)`. To let users send a closed currency away, also mark the operation that pays `.FreeingFundsSince(2)`.
2. Never change the type of a stored value or of an operation's arguments. Add a collection or an
   operation instead. A query has no version, so it must read the state of all of them.
3. Validators install the new program while the ledger runs, and then vote:
   `auction consumer upgrade bazaar --version 2 --from v0`. A node that lacks the version stops cleanly
   when it comes into force.

A program that is older than the ledger's version would misread the state, so its queries fail with `client.ErrOutdated`. A Go client checks that for the applications in its
`Options.Applications`. For any other query of a ledger past version 1, it checks only that the node's own answer agrees.

| Mistake | Result |
| --- | --- |
| A handler loops for ever | Your ledger stops, but no other. After 5 s, the log and `harbor status` name the handler |
| A handler recurses for ever | The node dies at 512 MiB of stack, restarts, and refuses that one transaction. In `EveryBlock` or `OnArrival`, the ledger stops. A final block gets twice the stack, so that it can be replayed |
| A query loops for ever | The node gives up after 5 s, and refuses that query from then on. The loop keeps up to two cores busy until a restart |
| A query crashes | Only that call fails, and the node logs its stack |
| A marshaler crashes while a saved transaction is shown | That operation's arguments are left out. So are all that remain after 1 s, or 10 s in `tx show` |

Queries and marshalers run in a child process of the node. There a stack may take 64 MiB, each read takes about 30 µs, and what you print is dropped.
A node runs three calls of your queries at once, and two of any one query.
