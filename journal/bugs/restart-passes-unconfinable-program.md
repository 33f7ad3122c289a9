# An upgrade's restart stopped a node whose program cannot start in confinement

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** Under a supervisor of 0.3.0, `validator restart` handed over to the new release, though a script under `[programs]` could not run confined. Its node stayed down.

**Cause.** The command ran each program confined, but judged only those that had answered.

**Fix.** It refuses if the program of a running node fails, and says that a setting of confinement takes a stop and a start. A node that is down already has nothing to lose, and bars nothing.

**Test.** `TestAnUpgradeFromBeforeConfinementSparesANodeWhoseProgramWouldNotRun` failed without the fix. The tester's script and its control pass.

**Cost.** None.
