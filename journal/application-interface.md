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
