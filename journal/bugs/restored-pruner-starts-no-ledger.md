# A restored pruning validator started no new ledger, said nothing, and was banned

Found by an independent tester (a model), in the area of the operator's tools.

## How it showed

A validator with `keep_blocks` came back from a backup after the other four had rotated their keys. Its provider node caught up and signed. When a ledger launched,
it got no node, `validator status` exited 0, and the ban for downtime came 50 s later.

## The cause

The supervisor read the provider through its own node, and verified from the profile's checkpoint. That node had started from a snapshot, and held no
headers by which to get from the old set to the new. Only a read that succeeded renewed the checkpoint. Every failure was logged at debug level.

## The fix

Before each look, the supervisor asks its provider node for the set that signed its newest block, which that node has verified. A look that keeps failing for 15 s while the
node is at work is now `THE PROVIDER CANNOT BE READ` in the status, the log and systemd's line.

| Option | Why not |
| --- | --- |
| Walk the sets through the published APIs | They may all be private or have pruned too, and the supervisor would depend on other parties to do its duty |
| Take the set from the node's API | While the node is down any program can listen at that port, and the set ends up in the profile. The node's link has no such gap |

## Tests

`TestASupervisorFollowsItsOwnNodeFromACheckpointThatLeadsNowhere` failed without the fix. It plants a checkpoint from which no header leads, since real pruning takes
over four minutes. `TestOnlyAProblemThatMayPassIsWaitedOut` covers how the failure is shown. No test makes a real look fail for 15 s.

## The cost

One more question to the node for each look. The new problem has no metric, since only nodes serve metrics.
