# Two sound motions that passed together stopped the provider

**Found by.** An independent tester (a model), while trying to break [the first fix](vote-on-periods-stops-provider.md).

**How it showed.** `trust_period=21d` and `maturity_period=1s` got their last votes at one moment, and all four nodes stopped.

**Cause.** Only the command checked how long a node may be away, against the settings that it had read.

**Fix.** Under version 6 of the rules, the block that passes a motion checks that too.

**Test.** `TestTwoMotionsCannotTogetherLeaveNodesNoTimeToBeAway`, which also shows that version 5 replays as it ran.

**Cost.** None. The margin of `retire_after` is still only in the commands.
