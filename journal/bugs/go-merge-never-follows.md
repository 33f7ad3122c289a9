# A short Go program that stored its profile with `Merge` never followed a move

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** `Options.Save` merged each run's profile into the stored one. Four validators moved their APIs, 70 s apart, and after the last no node was found.

**Cause.** `Merge` carried neither `looked_at` nor the URLs, so each run [began its minute afresh](short-runs-never-follow.md). If a library wrote `looked_at` into a home's profile, `harbor` never advanced it, and every command looked.

**Fix.** `Merge` follows the other profile's URLs if that has looked later. A home uses `MergeProven`, the old `Merge`: its looks are not dated, so a long command would have put back the URLs that it started with. Commands ignore a stored `looked_at`.

**Tests.** `TestShortRunsThatStoreTheirProfileFollowAMoveOfAnAPI/merged`, `TestMergingTakesOnlyALaterLook` and `TestACommandLeavesTheLooksToItsHome`.

The tester suspected that the tests of short runs could pass without the wait for a look. Go's now holds each look until the run is closing, and fails without the wait. TypeScript's already did.

**Cost.** One more method.
