# Without a writable temporary folder, a sound launch was refused

**Found by.** An independent tester (a model).

**How it showed.** Where only the home is writable, `consumer launch` failed, and `consumer approve` blamed the launcher's first state.

**Cause.** Several places use the system's temporary folder, and the approval laid any error on the state.

**Fix.** Each command tries that folder once as it starts, and uses `tmp/` in the home if it cannot be written. That serves all such places, where a folder for each would have to pass through several packages. The approval now tells a failure of a local file from a bad state.

**Test.** `TestTheHomeStandsInOnlyForATemporaryFolderThatCannotBeWritten`.

**Cost.** Each command makes and removes one empty file.
