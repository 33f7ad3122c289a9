# A vote for slower blocks used up the margin of `retire_after`

**Found by.** An independent tester (a model), while trying to break [the first fix](outage-retires-healthy-consumer.md).

**How it showed.** After `retire_after=71s`, a vote for blocks of 7 s passed with half a second to spare.

**Cause.** The new margin was checked only if `retire_after` itself changed.

**Fix.** It is also checked when its least value rises.

**Test.** `TestCommandsRefuseSettingsThatLeaveNoTimeToRecover`.

**Cost.** A network with a short `retire_after` must raise it to get slower blocks.
