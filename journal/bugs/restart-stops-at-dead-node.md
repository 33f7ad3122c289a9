# A node that could not start blocked restarts and rotations for all later ledgers

Found by an independent tester (a model), in the area of operators.

## How it showed

The program of a retired ledger was uninstalled. From then on `validator restart` and `rotate-key` failed at that ledger, every time.

## The cause

A rolling restart stops at a node that does not come back, to keep a bad installation from the rest. It did so even for a node that had been down before, which says nothing about the installation.

## The fix

It passes over a retired ledger, and a node that did not answer before its turn. Once all have had theirs, a restart fails if a live ledger's node is still down. A rotation goes on, since that node
reads both keys when it does start. The report suggested passing over any node that was not *working*, but then a bad program would take down every node of a validator that is catching up.

The status shows `retired, and down`.

## Tests

`TestARestartPassesOverANodeThatWasDown` failed without the fix.

## The cost

A restart reports the dead node after about 25 s, not at once. A second rotation still refuses while a live ledger's node is down, since that ledger may need the older key.
