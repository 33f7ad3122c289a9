# An outage of the provider retired healthy consumers under a short `retire_after`

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** With blocks of 250 ms and a `retire_after` of 2.75 s, consumers were given notice just after a partition of 15 s had healed.

**Cause.** The least `retire_after` allowed ten blocks for Harbor's own pacing. Linking up again, a relay's wait and a hand-over take seconds, however short the blocks are.

**Fix.** `network init` and `settings vote` demand a minute more, in `Settings.CheckSlack`.

**Test.** `TestCommandsRefuseSettingsThatLeaveNoTimeToRecover`.

**Cost.** A dead consumer is retired a minute later at the earliest. A network that already has a shorter value keeps it until it votes.
