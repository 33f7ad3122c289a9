# A wrong signing key went unreported just when the ledger needed it

Found by an independent tester (a model), in the area of operators.

## How it showed

A validator that a quorum needed was restored from before a rotation. Its nodes said `catching up` for ever, and the advice was to check the network.
And when only a consumer's node lacked the key, `validator status` exited 0.

## The cause

A node judged its key only once it had caught up, which takes a quorum that it could not be part of. The status excused any consumer as waiting for a rotation's update, without looking whether one was on the way.

## The fix

A node that has not caught up judges its key if the ledger seems to stand at its newest block: no validator is ahead, and those at that height hold over a third of the power with its seat. That needs no timer.
The first idea was to compare its height with the network's, but that figure is never below the node's own, so it cannot tell level from cut off.

A consumer is excused only while it has not applied the provider block that published the key.

## Tests

`TestAWrongKeyIsReportedWhileTheLedgerWaitsForIt` and `TestStatusFailsWhenOnlyAConsumersNodeLacksTheKey` failed without the fix.

## The cost

The status makes one more query while a consumer's node reports a wrong key. A ledger that has made no block yet is not judged, since an emptied disk looks the same.
A validator that is a quorum alone, with old data and only newer keys, is told that its key is wrong until a peer says that it is behind.
