# A validator that had gone back to 0.3.0 still counted as upgraded on a builder's ledger

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** Two of four validators tried 0.4.0 and went back, but kept a builder's rebuilt program. When a third upgraded, that ledger moved to version 5 for good, and the fourth's node stopped.

**Cause.** A supervisor without a signer passed any program, and the rebuilt one went on announcing its rules.

**Fix.** A restart refuses a program whose signer is not the supervisor's, either way round. From 0.5.0 on, a node also [announces no rules that its supervisor lacks](rolling-upgrade-keeps-no-tip.md#the-supervisors-rules-count).

**Test.** `TestAProgramWithASignerDoesNotSuitASupervisorWithout` failed without the fix. The tester's script and its control pass.

**Cost.** None.

**A wrong guess.** For a while the script passed with no fix. It looks for exactly version 5, and the ledger now moves to 6. The runs above accept any version from 5.
