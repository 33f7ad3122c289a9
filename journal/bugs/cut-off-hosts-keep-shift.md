# First hosts that were cut off together kept their shifts

Found by an independent tester (a model), on real processes.

**How it showed.** The first hosts of two of four validators reached only each other and their signers. No ledger made a block for 48 s, beside healthy standbys.

**Cause.** A holder that heard one validator was not lonely, one that heard a third was in touch, and one whose vote is needed cannot fall behind.

**Fix.** A shift goes to [the host that reaches more](../shifts-by-reach.md).

**Test.** `TestStandbysTakeOverFromPrimariesThatReachOnlyEachOther`, in which the ledger pauses for 3.0 s among 4 validators and 4.2 s among 13.

**Cost and limits.** While a block is overdue, hosts with a remote signer ask quiet validators for their status. Node, supervisor and signer must all be of 0.5.0.
