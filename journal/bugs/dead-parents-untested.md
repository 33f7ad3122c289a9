# No adversary asked a signer for votes on a dead parent

Known from reading, in [early votes](../early-votes.md#what-went-wrong): the model had missed two mistakes, and the simulator's hostile nodes name only the final parent. **The gap is closed, and no new bug showed.**

**The test.** `TestNoOrderOfVotesOnDeadAndFinalParentsGetsADoubleSign`, written by a model, plays a hostile node with a quorum behind it against the real signer. It asks for prepares and commits of two blocks, up to two heights ahead and in two rounds,
on the final parent, a dead one and none. Between those it restarts the signer, moves it on, and floods it with 64 invented parents. It judges only the signatures that come back, and shares no rule with the signer.

Its 60 seeds get 602 prepares on a dead parent and 5,033 refusals, and no double-sign. It is not in the simulator, where another draw would have changed every existing seed.

| Planted mistake | Seeds that get a double-sign |
| --- | --- |
| A request counts as a repeat of a vote in another domain, which is the first mistake that the model missed | 58 |
| A full record drops its oldest early vote | 26 |
| Entering a height drops its bound prepares | 25 |
| An early vote is not remembered | 60 |
| Commits are remembered for each parent | None. By reading, the lock still refuses the second |
| A request is compared with the votes of every domain | None. By reading, that only refuses more |

**What it leaves out.** The second mistake that the model missed, a commit of the lock's rival, is no double-sign. `TestARivalOfTheLockInItsOwnRoundIsNotCommitted` holds that. The Spin model is unchanged.
