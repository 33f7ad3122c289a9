# One transaction that met an endless loop in a native handler stopped its ledger

**Fixed** for a transaction that runs away on the newest state. [The rest is open](recursive-handler-kills-nodes.md). Found by an independent tester (a model).

## How it showed

A handler counted down in twos, and a user gave it an odd number. No node died, and no later payment was saved.
A loop or a recursion in `Check` was worse: a pool ran it before it looked at the sender or the signature, so anybody could kill every node.

## The cause

A node ran a builder's code in its own process, where Go can end neither a loop nor a recursion.

## The first fix

Once a handler has been stuck for five looks, the node of a builder's program reads its own stacks each second. If five of those show the same transaction, it panics with that id.
The supervisor restarts it, and it refuses the transaction as it does after a recursion. No timer decides a result, since a certified block is always run to its end.
A transaction that waits in the storage code is not blamed, so a hung disk has nothing refused. The list is flushed at each start.

The first version never fired on real processes: it looked for storage code in the whole stack, and the engine runs under `state.Caught`.
The ledger then went on, but each newly signed transaction restarted every node. This stays, for what the second fix cannot see.

## The second fix

The node at which a transaction enters now *rehearses* it, in a child like the one that answers queries. The child runs `Check`, `Touching`, `Spending` and the handler on the newest state.

| The child | The transaction |
| --- | --- |
| Returns, with any result | Goes on as before |
| Crashes, takes 2 GiB, or uses 1 s of processor time | Is refused as `invalid_operation` |
| Cannot start, is killed, or has not answered in 4 s | Is refused as `pool_full`, so clients try again |

The second is processor time, so that a busy or paused machine gives no final refusal. That threshold is new: the 4 s of previews are by the clock, and could not serve.
The sender's account, funds and signature are checked first. So none of the builder's code runs for a stranger, unless the transaction follows one in the pool that may open its account.
After one failure the rest of the batch is told to try again, or a thousand loops would hold the node's door for a thousand seconds. No rule changed, and no block's result depends on a rehearsal.

| Other option, by reasoning | Why not |
| --- | --- |
| Only check the signature and the account first | Any holder could still kill every node, and pay nothing |
| Rehearse only `Check` | It spares the reads, but the tester's loop was in a handler |
| Rehearse at leaders and voters too | It would slow every block, and a faulty leader gains only what it can do anyway with a loop that depends on the state |

## Tests

`TestATransactionThatRunsAwayInItsTrialKillsNoNode` runs real processes. `TestARehearsalFindsARunawayInEachPieceOfAnOperation` uses a real child, and `TestOnlyASenderWhoHasSignedAndCanPayGetsARehearsal` checks the order.
In the tester's script no node dies now. Two older tests need a fault that reaches the node, so theirs now spares the child.
The first fix has `TestOnlyATransactionOutsideACertifiedBlockIsASuspect` and `TestOnlyATransactionThatIsFoundRunningEachTimeIsEndless`.

## The cost

Only ledgers of a builder's native program pay. A rehearsal of a small operation took 0.19 ms (`BenchmarkARehearsal`, one run on a shared Xeon), and its signature is checked once more, alone.
A node rehearses its clients' transactions one at a time, so by that figure it takes in about 4,000 a second. Each keeps a child of about 24 MB.
A transaction that needs over 64 MiB of stack or 1 s of a processor is refused though it would end. A holder's runaway delays that node's other clients by a second, or four if it blocks, and pays nothing.
