# A confined follower could not index a large first state

**Found by.** An independent tester (a model).

**How it showed.** `node run --index` exited at every start on a module's ledger whose first state has over 32 MiB, and called that state damaged. Two testers found it apart.

**Cause.** Such a state is put in the temporary folder for a while, and a confined node may write only its own data.

**Fix.** Every confined node gets `TMPDIR` set to `tmp/` in its data folder, which is emptied at each start. Passing a folder to that one call would have left a builder's libraries without one. A failure of the temporary folder is no longer blamed on the first state.

**Tests.** `TestAConfinedNodeStartsWithAnEmptyTemporaryFolder`, and the end of `TestAToolsStateIsTheSameOnDiskAndLeavesNoFile`.

**Cost.** The data's disk needs room for that state while the index begins.
