# A hostile node can make its signer double-sign after a lost record

Known since [the signer](../signer.md#what-a-hostile-node-can-do) was written. **This bug is open.**

**How it shows.** A signer prepares a block and loses its record. Its node says at once that rule R4 has ended, and gets a prepare for another block at the same position. That takes a builder's hostile native program, and a lost or restored `signed/`.
It was shown against the signer alone, and not on real processes.

**Cause.** The answers that end R4 come unsigned over the node's links, so the signer takes the node's word.

**Options.** These were worked through against the code, and none was built.

| Option | What stops it |
| --- | --- |
| Sign no block until R4 has ended | The node is the one who says that it has. And R4 ends with a final block, which may need this vote |
| Sign only two heights above a block that was stamped after the signer's start | The signer can check that alone. But a ledger that needs this vote makes no such block, so two restored homes of four would stop it for good |
| The signer draws the roll call's nonce, and weighs signed answers itself | This is the cure. R1, R2, R5, R7 and R8 would move into the signer, and R7's answers have no signed form. A native program that was built with 0.4.0 gathers none, so it could never recover, and a hostile one can claim to be such a program |

So the cure needs a new version of the signer's connection, and a release in which every native program is rebuilt.

**Silencing.** Before version 5 of the rules, a hostile node can also [write a false `votes` file](../signer-in-the-supervisor.md#older-homes-and-going-back). That ends once its ledger has upgraded, and a node can stay silent in any case.

**Test.** `TestANodeGetsNoSecondVoteFromASignerThatHasLostItsRecord` is expected to fail.
