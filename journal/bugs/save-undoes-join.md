# A save that was under way still undid a join

**Found by.** An independent tester (a model), while testing [the fix for write-backs](write-back-undoes-join.md).

**How it showed.** The operator removed `profile.json` and joined while the supervisor, on a slow disk, flushed its routine renewal. The join succeeded, and the profile kept the false set.

**Cause.** A join looked for the profile only after it had flushed the first state and the genesis. By then the save had ended, so the join merged with its higher checkpoint.
The earlier test missed this, since it called `SetProfile` itself, and what it stored was marked as written back.

**Fix.** A join looks before it touches any other file of the home. If there was no profile then, it replaces whatever it finds later.

**Test.** `TestASaveThatEndsDuringAJoinDoesNotUndoIt` holds a join up at the genesis. It fails if the join looks late, or not at all. The tester's script passes.

**Cost.** Of two first joins at once, the later writer replaces the other's profile without a merge. That was so before, in a shorter window.

**The rest.** A save that began before the removal and ended before the join still brought the profile back, and the join kept it. No join can tell that from a renewal, so the step is now one command.
`network join --afresh` replaces the profile under its lock, and the messages name it in place of a removal. `TestAJoinAfreshKeepsNothingOfTheProfile` fails if it merges.
