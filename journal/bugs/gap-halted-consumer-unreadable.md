# A halted consumer answered no reads after a restart

**Found by.** An independent tester (a model), in the area `known`: by comparing the promises with the code.

**How it showed.** Two of a halted consumer's four nodes were down, and the other two restarted. They held every block, and answered nothing, though the manual says that a halted consumer still answers reads.

**Cause.** A running node stays current while over a third of the power is level with it. A node that has just started needed a quorum's answers.

**Fix.** A starting node is also caught up if its lease has run out, over a third of the power stands at exactly its height, and no linked validator is ahead. No block can be final without one of such a group.
A node that knows that it has lost its data does not count. That an emptied disk would stay at the first height was [a wrong guess](wiped-peer-vouches-for-stale-node.md). The rules for signing are unchanged.

The rule is kept to halted ledgers, which take no transactions. On one that has only stalled, being caught up also opens the node to payments and tells a rolling restart to go on.

**Test.** `TestOverAThirdOfAHaltedLedgerAnswersReadsAfterARestart`.

**Cost.** Validators with over a third of the power that restore backups of the very same height, and reach no other, answer from that height. Each answer names it.
