# A second rotation pushed out a key that a ledger without a node here still needed

Suspected by an independent tester (a model), in the area of the operator's tools, and then shown on the real programs by the test below.

**How it showed.** A host had yet to fetch a launched ledger's first state. Two rotations in a row passed. Nodes hold two keys, so that ledger's node would have lacked the key in its set, and a ledger that needs the vote cannot take up a new one.

**Cause.** `checkUnused` looked only at the supervisor's nodes.

**Fix.** It also reads the provider's list, and refuses while a live ledger that launched before the last rotation has no node here.

**Test.** `TestARotationWaitsForALaunchedLedgerThatHasNoNodeHere`.

**Cost.** One more query.
