# A halted consumer never resumed once every validator had had a new disk

Found by an independent tester (a model), who was testing the core. A regression, from [the word of a loss](wiped-peer-vouches-for-stale-node.md).

**How it showed.** During a halt, each of four validators in turn started with an empty folder and fetched every block. With the relays back, all four said `catching up`, for good.
Likewise a follower of a retired ledger found nobody to vouch for it.

**Cause.** A circle. R4 ended only at a new block. A halted ledger makes none without a packet, a node takes no packet unless intact peers keep it in touch, and under R5 nobody signs without an intact third.

**Fix.** Rule R7 ends R4 without a block, where the node provably has forgotten nothing that matters. A peer of a halted or retired ledger sends `Idle` if it has neither voted for a block at its height
nor skipped its round. Once a quorum by R4 and R5 has, that height had no prepare certificate and that round no skip certificate. So the former self had no lock and was no further, and R1 covers its votes as after any restart.
The node's own answer moves from its empty disk to that position.

| Option | Verdict |
| --- | --- |
| Take packets while out of touch | Not run. R5 would still let nobody sign |
| End R4 once level with a quorum | Spin finds a fork (`BUSY_R7`). The former self may also have finished the height, and gone on in a new set |
| End it if the quorum has voted for no block | The first draft. In Spin, two validators that lose their disks in turn double-sign (`SKIPPED_R7`): an old skip takes one of them two rounds past what the other vouches for |
| Also demand that it has not skipped | Chosen. Safe in 422,821 states for those two, and in 497,631 for one loss among four |

R7 does not apply at height 1, where anyone stands who has lost a disk without knowing it.

**Test.** `TestAHaltedConsumerResumesAfterEveryValidatorHasHadANewDisk` in the simulator and `TestAFollowerReadsARetiredLedgerWhoseValidatorsHaveAllHadNewDisks` fail without the fix.
`TestALossOutlastsAHaltAtAHeightThatHasVotes` and `TestOnlyAnIdleQuorumAtTheNodesOwnPositionEndsALoss` guard the limits.

**Cost.** One more message, to peers that have version 4 of the rules. R7 needs direct links to a quorum of those. If the halt left votes at the open height, a new disk stays under R4 until
the next block, and once over two thirds are new an operator must delete a marker, as the node's status says. Spin has not searched more than two losses at one height.
