# The audit reported a fork once a retired ledger's slot was used again

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** On a sound network, the audit said that block 1 of a retired ledger did not follow its genesis.

**Cause.** Nodes are found by port. The audit read the new ledger's nodes as the retired one's.

**Fix.** A node whose status names another network or ledger counts as unreachable. Nobody has to run a retired ledger, so the audit then passes over it.

**Test.** `TestTheAuditTakesNoOtherLedgersNodeForARetiredOnes` in `cmd/harbor-lab`.

**Cost.** None.
