# An upgrade's restart stops a node whose program cannot start in confinement

**Found by.** An independent tester (a model).

**Still open,** and without a test.

**How it showed.** Under a supervisor of 0.3.0, `validator restart` handed over to the new release though a script under `[programs]` could not run confined. Its node stayed down. Later supervisors make that check themselves.

**Cause.** `Control.CheckPrograms` runs each program confined, but judges only those that have answered.

**The likely fix** is to refuse when the program of a running node fails. It has not been tried.

**Open.** `bugs/run restart-passes-unconfinable-program` shows it, and is expected to fail.
