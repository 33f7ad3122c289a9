# A restart never checked the programs under `[programs]`

Found by an independent tester (a model), in the area of operators.

## How it showed

Every validator named a builder's program that was not there, and planned a restart. Both checks passed, and at the agreed time the ledger lost all its nodes.

## The cause

The checks asked only the supervisor's own program what it could run.

## The fix

For each live ledger whose node answers, every kind of restart finds the program that the node would get, and holds it to the application, version and rules in force.
A rolling restart also compares each ledger's peer links with those of the program that it runs now. Comparing them with the supervisor's would be wrong, since all of a ledger's validators may run an older build.

A link under `[programs]` is now followed only at a start or a restart, as the supervisor's own was. Otherwise a crash brought a node back on the new release too early.

## Tests

`TestARestartChecksABuildersProgramAndFollowsItsLinkOnlyThen` failed without the fix.

## The cost

Each listed program is run once at a start and at each check. A node that is down or frozen is not checked, so that it blocks no restart.
