# A validator that had been away followed paid validators onto a fork

It was known from earlier reading or from comparing the promises with the code, and an independent tester (a model) showed it on the real programs. A seated validator returned after more than `trust_for`, reached only three founders who had left and been paid, and took their blocks as final.

**Cause.** A node with a seat only warned, because the whole network may have stood still, and then no newer checkpoint exists. To the node the two cases look the same.

**Fix.** Every node now refuses to start, and a running one stops. The operator decides: `network join` with a newer file, or `validator resume-network BLOCK` if all stood still. That consent counts as a block of its own time, and only while the node's newest block is the one named, so it cannot cover a later absence. A running node is checked before each event and not on a timer, because forgers choose their stamps: one forged block, read just after waking, would renew the trust.

**Test.** `TestANodeDoesNotStartFromWhatIsTooOldOrContradictsItsCheckpoint` pinned the old behaviour in one line. It now demands the refusal, and the start with a consent. `TestAValidatorThatOutlivesItsTrustStopsBeforeItsNextEvent` fails without the check.

**Cost.** After a standstill of over `trust_for`, 14 days by default, every operator must run one command. Consumers' nodes then wait for the supervisor to renew the checkpoint, up to ten minutes.

**Not chosen.** Taking only blocks stamped after the node's start, since forgers can stamp so.
