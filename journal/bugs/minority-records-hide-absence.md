# A validator that is seated only for a minority's blocks is never reported

Known from reading, in [the fix for paused windows](paused-window-put-off.md). A model went through it again. **It is a limit by design.**

**How it would show.** A validator's backers move stake so that it has a seat only for blocks whose attendance is recorded by leaders with under a third of the power. It never votes, and is never reported for downtime.

**Why no rule mends it.** Take two runs with the same moves of stake. In one the validator is down. In the other it is honest and on time, those leaders are faulty, and both the stake and the omissions are theirs.
Only those leaders record its attendance, and nobody can prove that a vote was not sent. So both runs have the same blocks, and a rule that reads blocks reports it in both or in neither.
[Fair turns](../../docs/promises.md#fair-turns) forbid a report in the second.

The proof is about what blocks record today. Later leaders could also be made to vouch for a block's attendance, which is another format of block and was not tried.

No promise is broken, since downtime is promised only as the word of leaders with over a third of the power. The validator gains little: it must be out of the set for the blocks of all other leaders.

**Test.** `TestTheWordOfAThirdReportsNobody` holds the second run. Nothing was changed.
