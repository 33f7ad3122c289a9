# A validator that got its seat while a node was silent was banned without a warning

Found by an independent tester (a model), in the area of operators.

## How it showed

A consumer's node froze while its validator was outside the set. The validator then got a seat, and was banned with no line above INFO in its log.

## The cause

The watch believed a silent node's last report, "not in the set", for ever. It also looked only at ledgers that had a node.

## The fix

It counts a silent node's missed blocks from when the provider gave the seat, and does the same for a live ledger whose node could not be started.

## Tests

`TestAValidatorThatGetsASeatWhileANodeIsDownIsWarned` failed without the fix. The ledger without a node has no test of its own.

## The cost

The count starts a little before the consumer has applied the seat, so the warning can be early.
