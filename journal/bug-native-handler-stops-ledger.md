# One transaction that met an endless loop in a native handler stopped its ledger

**Narrowed:** the ledger goes on, but its nodes restart. Found by an independent tester (a model).

## How it showed

A handler counted down in twos, and a user gave it an odd number. No node died, and no later payment was saved.

## The cause

A node named a stuck handler in its log and status, but did nothing more. [The quarantine](bug-recursive-handler-kills-nodes.md) acted only after a crash.

## The fix

Once a handler has been stuck for five looks, the node of a builder's program reads its own stacks each second. If five of those show the same transaction, it panics with that id.
The supervisor restarts it, and it refuses the transaction as it does after a recursion. No timer decides a result, since a certified block is always run to its end.
A transaction that waits in the storage code is not blamed, so a hung disk has nothing refused. The list is now flushed at each start.

Noting each transaction as it runs would have been plainer, but costs every payment two atomic writes, and cannot tell a loop from a hung disk.
The first version never fired on real processes: it looked for storage code in the whole stack, and the engine runs under `state.Caught`.

## Tests

`TestOnlyATransactionOutsideACertifiedBlockIsASuspect` and `TestOnlyATransactionThatIsFoundRunningEachTimeIsEndless`.

## The cost

Nothing while no handler is stuck. A handler that takes over ten seconds and would have ended is now refused.

What remains is the same as for a recursion, and is in the known issues. The transaction pays nothing, and each newly signed one stops the ledger for ten seconds or more.
A loop in `EveryBlock` or `OnArrival` stops it for good. Checking in a child process was not tried.

**Open.** `bugs/run native-handler-stops-ledger` shows it, and is expected to fail.
