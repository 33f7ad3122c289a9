# A wiped validator waited for an older program that it could not reach

The code that this is about is gone: [programs of 0.1 and 0.2 are no longer served](../old-programs-dropped.md).

Found by an independent tester (a model), who was testing the fixes for starting and returning. A regression, from [rule R4](../lost-disks.md).

**How it showed.** Two of four validators had upgraded. One of those lost its disk, and had no link to one that had not. It followed blocks, but neither signed nor answered.

**Cause.** R4 needs all three others, and an older program answers no roll call.

**Fix.** The older program does sign something that arrives: every block. Its commit is as good as an answer, if it was made after the node's start. Rule R6 dates it without a clock.
A validator that answered "height 8" signed height 9 afterwards. Block 10 holds that signature in its attendance, so block 10 is newer than the start, and so is every signature on it.

One truthful answer is enough to date the block. R6 asks for more: those who attended after their answers must be a quorum with the node, and a third without it. So within the fault budget it permits nothing that R2 alone did not.

| Option | Verdict |
| --- | --- |
| Drop R4 while a peer is older | Brings back [the fork](gap-two-lost-disks-fork.md) |
| A carrier's word for the older program | Unsigned, so one liar could supply a quorum |
| Any certificate above the answers | A follower can bring old ones. A laggard may even add its own commit to one |
| A block's time | A restored machine has an old clock too |
| A certificate of a block whose attendance is new | Chosen |

The first and the last were run, and so was the third as a planted mistake.

**Test.** `TestAWipedValidatorThatIsCutFromAnOlderProgramSignsAgain` fails without the fix. `TestOldBlocksDoNotAnswerForAnOlderProgramThatIsAhead` plays the fork, with a follower that holds the keeper's old signatures.

**Cost.** R4 alone would also withstand two more of four validators that were wiped without knowing it, and R6 does not. So R6 ends with version 4 of the rules, when every validator answers a roll call.
If the ledger has stopped too, no block can answer, and the node waits as R4 says. Its status names who has not answered.
