# A program that was overwritten with 0.2.0 was still started, and deleted the state

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** An operator installed 0.2.0 over `harbor`, and was rightly refused a restart. A node that then crashed or was released started on 0.2.0, which deleted both snapshots. On a network's only validator, with pruning, no balance could be read again.

**Cause.** [The guard](bug-rollback-of-held-node-destroys-state.md) asked a program for its rules only if the answer that it remembered was too low. But the supervisor pins a path, not a file. The same held for a file under `[programs]`, and for a link whose earlier target had been deleted.

**Fix.** The supervisor asks before every start of a node whose ledger is past the first rules. Comparing the file's size and time would miss a script that runs another program.

**Test.** `TestAHeldNodeIsNotGivenAProgramThatLacksItsRules` now overwrites the program, and deletes it behind a link. It failed without the fix. On real programs the snapshots stand after a release, a crash and a deleted release.

**Cost.** One run of `version` for each start of a node.

**What is left.** A file that is replaced in the milliseconds between the question and the start, and a supervisor of 0.2.0 that is started by hand or by systemd.

**Still open.** `TestTheProgramThatWasCheckedIsTheOneThatStarts` is expected to fail. Its program replaces itself as it answers. Checking and starting one open file would close the gap, except for a script that runs another program. That was not tried.
