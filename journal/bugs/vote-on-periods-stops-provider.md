# An allowed vote on `trust_period` stopped every node of the provider

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** With a `maturity_period` of 1 s, validators voted `trust_period` up to the `unbonding_period`. All four nodes stopped, and could not be kept up for long enough to vote it back.

**Cause.** Those settings make a checkpoint good for 1 s, and a node stops once its newest block is older. No check looked at that result.

**Fix.** `network init` and `settings vote` refuse settings that cut it below five blocks, or below a twentieth of the `unbonding_period`, up to an hour. The margin is in `Settings.CheckSlack`, which blocks do not run, so old votes replay.

**Test.** `TestCommandsRefuseSettingsThatLeaveNoTimeToRecover`. It also shows that the earlier check passes these settings.

**Cost.** A new threshold, which replaces none: nothing bounded this period.

**A wrong guess.** A check in the commands seemed enough. [Two motions at once](two-motions-stop-provider.md) got round it.
