# `item show` failed once a ledger ran items as a module

**Found by.** A tester (a model), who followed the manual's way from a native program to a module.

**How it showed.** `item give` worked, but `item show` and `item list` said that the program was out of date. `loan show` had the same fault.

**Cause.** These commands always ran the built-in query over the proof, which the client rightly refuses for a later version.

**Fix.** They first ask which module the ledger runs, with a proof. If it has one, they run its query of the same name, provided that the request and the answer have the built-in forms. Falling back only after the error would have saved a call,
but a module of version 1 that keeps its state otherwise then looks like a lying node. A later native version still gets the old message, since nothing could verify its answer.

**Test.** `TestTheCommandsForItemsReadALedgerThatRunsThemAsAModule`, which failed before.
