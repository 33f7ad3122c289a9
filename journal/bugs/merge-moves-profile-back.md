# `Profile.Merge` took a first run for a look, and put old URLs back

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** A stored profile had followed three moves. A job that started from its old network file merged into it, and the three dead URLs came back. After the fourth move no node was found.

**Cause.** [An earlier fix](go-merge-never-follows.md) ordered looks by `looked_at`. A client also sets that on its first run, without a look.

**Fix.** A look records the provider's height that proved it, as `looked_height`, and `Merge` takes only the URLs of a greater height. That needs no clock. A first run no longer puts off the stored profile's next look.
The supervisor now uses `MergeProven`, as a home's commands do.

**Tests.** `TestMergingTakesNoFirstRunForALook` failed before. `TestMergingTakesOnlyALaterLook` now gives each look a height.

**Cost.** One more field. TypeScript and a home's commands do not record heights, so a Go client's last look, which is a minute old at most while it is in use, can replace a newer one of theirs.
