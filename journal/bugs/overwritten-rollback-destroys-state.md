# A program that was overwritten with 0.2.0 was still started, and deleted the state

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** An operator installed 0.2.0 over `harbor`, and was rightly refused a restart. A node that then crashed or was released started on 0.2.0, which deleted both snapshots. On a network's only validator, with pruning, no balance could be read again.

**Cause.** [The guard](rollback-of-held-node-destroys-state.md) asked a program for its rules only if the answer that it remembered was too low. But the supervisor pins a path, not a file. The same held for a file under `[programs]`, and for a link whose earlier target had been deleted.

**Fix.** The supervisor asks before every start of a node whose ledger is past the first rules. Comparing the file's size and time would miss a script that runs another program.

**Test.** `TestAHeldNodeIsNotGivenAProgramThatLacksItsRules` now overwrites the program, and deletes it behind a link. It failed without the fix. On real programs the snapshots stand after a release, a crash and a deleted release.

**Between the question and the start.** A file could still be replaced in those milliseconds. A supervised node of any release touches nothing before its first order, so the supervisor now asks again once the process exists, and kills it if the answer is too low.
To start the very file that was checked, through `/proc/self/fd`, was rejected: it misses a script that runs another program, and changes a script's `$0` and the process's name.

`TestTheProgramThatWasCheckedIsTheOneThatStarts` was expected to fail. Its stand-in program now waits for the first order as a node does, and it still failed before the fix.
A program that replaced itself with the real 0.2.0 as it answered was refused, and the snapshots stood.

**Cost.** Two runs of `version` for each start of a node, of about 30 ms each.

**What is left.** A file that is replaced twice between the two questions, and a supervisor of 0.2.0 that is started by hand or by systemd.
