# A withdrawal that was signed offline succeeded, and left the vote

**Found by.** An independent tester (a model), in the area `known`.

**How it showed.** It lacked the vote's `--at-height`. `tx send` said `succeeded`, and the vote then helped to retire a ledger.

**Cause.** The operation succeeded whether or not there was such a vote. [The earlier fix](withdraw-says-done-but-vote-counts.md) checked only in the online command.

**Fix.** Under version 6 of the rules the operation fails with `no_such_vote`. The command keeps its checks, which list the validator's votes and serve earlier rules. A vote on a ledger's end is withdrawn by the validator's name alone, so it has no such fault.

**Test.** `TestWithdrawingAVoteThatWasNotCastFails`, under both versions.

**Cost.** A program that withdraws twice gets a failure the second time.
