# `asset show` said that a freeze had not got through, when it had

**Found by.** An independent tester (a model), who tried to break the fixes for issuers.

**How it showed.** The issuer's ledger was on version 6 of the rules, and a destination on 5. That refused a freeze for lack of room, and took it later. The warning stayed.

**Cause.** Only an echo that comes back ends a refusal, and version 5 swallows it. The issuer's ledger cannot know what became of the repeat, and took silence for a refusal.

**Fix.** The currency's report lists the destinations that have been sent all again and have yet to answer. `asset show` says just that, and names the command that reads the destination itself. Ending the warning after a wait was rejected, since a halted destination is silent too. Repeating the echo would fill a dead destination's queue.

**Test.** `TestADestinationOnVersionFiveIsSaidToHaveBeenSentAllAgain` failed without the fix, and the tester's script passes.

**Cost.** One more read in that query for each destination that has refused. The line stays until the destination is on version 6 and the issuer next freezes or pauses.
