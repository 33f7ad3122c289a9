# A validator that has gone back to 0.3.0 still counts as upgraded on a builder's ledger, which can then move to version 5 for good

**Found by.** An independent tester (a model), whose report this is.

**Kind:** broken promise.

**Promise:** The manual: while at most two thirds of the power runs 0.4.0, the ledgers work as before.

**Trigger:** following docs/upgrading.md#going-back: "Install 0.3.0, and run `harbor validator restart --at now`". The upgrade's step 2 also installed rebuilt programs, and this section does not mention them. Two of four validators try 0.4.0 and go back. A third tries it later.

**Expected:** every ledger stays on version 4, or the way back refuses the rebuilt program.

**Got:** going back succeeds, and the status shows nothing amiss. When the third upgrades, the supervisors are 0.3.0, 0.3.0, 0.4.0 and 0.3.0, but quill moves to version 5. The fourth validator's node stops, and counts as down. By reading, so would old followers, and nobody can take that ledger back.

**Cause:** `program.checkSignerOf` (internal/host/supervisor/signer.go) "passes any program under a supervisor that has no signer". So `roller.checkProgram` lets a node of 0.4.0 stay under a supervisor of 0.3.0, where it goes on announcing version 5. The opposite mix is refused, and operating.md says that a program "must be built with your release".

**Suggested fix:** in `checkProgram`, refuse a program that has a signer when the installed `harbor` has none. Add the old programs to "Going back", and tell operators in step 2 to keep them.

**Repeats:** 2 of 2. In the control they put the old program back too, and quill stays on version 4.

**Open.** `bugs/run going-back-leaves-rebuilt-programs` shows it, and is expected to fail. No fix has been tried.
