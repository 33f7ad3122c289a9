# `Profile.Merge` put dead URLs back over a fresh network file

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** A Go service shared a home's profile, and was idle while all four validators moved. The user joined from a newer file. The service merged its profile as it ended, and `harbor` reached no node again.

**Cause.** Only the Go client [recorded the height of a look](merge-moves-profile-back.md), so its look counted as the later one, however old.

**Fix.** `network export`, a home's commands and the TypeScript client record the provider's height too. A client's first run drops a file's height from its own copy, or `Merge` would take that run for a repeated look and put the next one off.

**Tests.** `TestAUserStillFindsANetworkWhoseValidatorsHaveAllMoved` now merges an old look, and failed before. `TestAFirstRunFromTheSameNetworkFilePutsNoLookOff` fails without the second part.

**Cost.** None. A file that an earlier release exported still has no height.
