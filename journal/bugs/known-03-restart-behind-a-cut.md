# A validator that restarted behind a cut neither signed nor served

It was known from earlier reading or from comparing the promises with the code, and an independent tester (a model) showed it on the real programs. With two of its three links cut, a restarted validator followed the blocks but stayed silent. When one more node failed, the ledger stopped with three of four up and connected.

**Cause.** R1 and R2 need a quorum's answers that are newer than the start. Only a link's own handshake showed that, so no carrier could bring one.

**Fix.** A node draws a nonce at its start. While it may not sign, it asks its peers each second to carry that to the validators that have not answered. Each signs the nonce and its position, under a label of its own. The rules R1 to R4 are unchanged, and so is the model, in which a restarted node already gets every answer. A recent block's time would not do as proof: a restored machine has an old clock and an old disk together.

**Test.** `TestAValidatorThatRestartsBehindACutSignsAndServesThroughACarrier`, among 4 and 25, fails without the calls. `TestACarrierCannotForgeOrReplayAnswers` hands the node answers from its earlier life, as they were and with the new nonce. The five seeds of the random exam that had shown this, such as 2398 and 700052, now pass.

**Cost.** Two added messages, only between programs with rules version 4. A carrier passes on eight calls a second, so that callers cannot spend its budget at the validators whom it asks. Eight faulty callers can therefore fill one carrier; the node then depends on the others that it tries.

**Without a seat.** Such a node makes no call, so behind a cut it never served. Carrying its calls would let any stranger spend a carrier's budget. It needs no answers to sign either,
so once it has a block that is stamped after its start, it judges as a follower does, by most of the validators that it meets. Its proof of being current is unchanged.
`TestANodeWithoutASeatThatStartsBehindACutServes` fails without that. On a stalled ledger it has no such block, and still needs a quorum's answers, or on a halted one a third's.
