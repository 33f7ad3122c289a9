# Two queues named "q"

The payout queue and the provider's queues of transfers were declared in two packages under one name, so their keys lay in
one range. No test failed, because each feature was tested alone. Used together they gave three symptoms:

- A transfer queued for the provider read as a visit of height 0. With 2,000 of those in each block, no withdrawal was paid.
- The `withdrawals` query decoded a transfer as an empty value, and panicked.
- Each false visit lowered the queue's count until it wrapped, and `latest` was lost. Fees alone did that.

## Which queue moves

| Option | Result |
| --- | --- |
| Rename the transfers' queues, which are short | Not built. Consumers read those keys in proofs, under their own version of the rules. A builder's ledger may stay on version 2 long after the provider has moved |
| Move every visit in the block that moves | Not built. Anyone can make the queue long, and a block that moves the rules gets only the first round. A queue that outlasted that round would stop the move for good |
| **Move 4,000 visits a block, oldest first** | Twice what a block pays, so those that are next to be paid have always moved. A million take 250 blocks |

While they move, the query joins the two ranges, and `latest` counts only those that have moved. So it can be early by one block
for each 2,000 that are left. Version 2 still runs as it was released, false visits included, and only its query skips them.

## Refusing it at start

An application lists its operations and queries, but not its collections. One program holds several applications, and Harbor's
own use "o" twice and "state-terms" twice, rightly.

| Option | Why not |
| --- | --- |
| One registry of names for the program | It refuses a builder for using one of the provider's 50 names |
| A list in `Application` | If it is required, every released program breaks. If it is optional, the one who forgets a name forgets the list too |
| Notice two collections in one range as blocks run | A node would learn it at a block that depends on when it started, so it could not fail a transaction. And it is not at start |
| Compare within each package | It misses this very fault |
| **Take the package from the call stack, and give it to the application whose handlers are declared there or above** | |

That is a guess about layout, so it errs in two ways. It refuses two applications that are declared in one package and use one
name; moving one to its own package keeps its data. It misses a storage package that lies beneath another application's. No
block depends on it.
