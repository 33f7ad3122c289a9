# Held nodes started whenever the supervisor did

**Found by.** An independent tester (a model).

**How it showed.** With the nodes held and their data moved away, a planned restart, `restart --at now` or a crash of the supervisor started them on a new, empty folder.

**Cause.** A hold lived only in the supervisor's memory.

**Fix.** `hold` leaves an empty file, `run/held/ID`, which `release` removes and each start reads. If the home cannot be written, the node is held all the same, and the log says for how long. Refusing the restart would not have covered a reboot. `pause-relay` and `block` still end with their supervisor.

**Test.** `TestAHoldOutlastsItsSupervisorUntilARelease`. `TestDamagedGenesesAndFirstStatesAreFetchedAgain` had relied on the bug, and now releases its nodes.

**Cost.** A stop and a start no longer release anything. A home that was copied whole during a hold started held, until [a later fix](backup-brings-its-hold.md).
