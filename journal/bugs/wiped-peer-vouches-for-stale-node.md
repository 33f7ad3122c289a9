# A wiped peer vouched for a stale node

Found by an independent tester (a model), who was testing the fixes for starting and returning. A regression, from [the fix for halted ledgers](gap-halted-consumer-unreadable.md).

**How it showed.** One of four validators was away for longer than a lease. It returned while two were down and the fourth had an empty disk. It called the ledger halted at block 8 of 99, and gave an old balance.

**Cause.** Over a third at the node's own height counted as proof. The empty disk fetched the stale node's blocks, and so came to exactly that height. Only the wiped node knew of its loss.

**Fix.** A node under R4 sends `Lost` before each status with which it replies, and its other statuses are questions. A peer vouches for a height only if its last reply came without `Lost`.
That holds for a halted ledger, for a node out of touch, and for a follower's start. When R4 ends, the node sends a plain status to all.

| Option | Verdict |
| --- | --- |
| Go by the peer's lowest answer since the start | Fails if the stale node restarts after the fetch |
| A field in `Status` | Older programs could not read it |
| `Lost` once for each link | The first status leaves before the peer's version is known, and would count for a moment |
| `Lost` before each reply, and only replies count | Chosen. Nodes that lost nothing send nothing more |

Only the last was run. The first draft missed two places that send a status unasked, which would have passed for replies.

**Test.** `TestAWipedPeerDoesNotVouchForTheBlocksThatItWasGiven` fails without the fix. `TestAPeerVouchesAgainOnceItHasRecovered` guards the way back.

**Cost.** A new link vouches half a round trip later. A wiped node on a ledger that makes no block stayed under R4 and vouched for nobody, which [could stop that ledger for good](moved-validators-never-resume-consumer.md).
A restored backup, or a wiped node with an older program, does not know of its loss and still vouches.
