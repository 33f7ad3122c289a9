# Under `ProcSubset=pid`, rebooted validators signed on without waiting

**Found by.** An independent tester (a model), on real processes.

**How it showed.** With `/proc` mounted as `subset=pid`, three of four validators signed on at once after a reboot. Nothing would have noticed disks that were rolled back.

**Cause.** The error from reading the boot id was dropped, so every boot had the same empty name.

**Fix.** A supervisor or a signer refuses to start without the boot id, and names the cause. [The other checks that passed when they could not be made](../sealed-records.md#every-check-and-what-it-does-when-it-cannot-be-made) now bring doubt.

**Tests.** `TestNothingIsSignedOrVouchedForWhileTheBootIsHidden`, `TestAnotherProcessDoubtsARecordThatNothingHasWatched` and `TestARecordThatCannotBeReadPassesDoubtToANewConsumer`.
