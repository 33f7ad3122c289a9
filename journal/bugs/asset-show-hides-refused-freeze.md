# `asset show` dropped its warning at each new try of a refused freeze

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** In 18 of 85 looks, a destination that kept refusing a freeze was shown as plainly allowed.

**Cause.** `Refusal` was cleared when the decree was sent again, not when it was taken.

**Fix.** Under version 6 of the rules it is cleared when an echo comes back with no refusal before it. [The design](../decrees-in-arrears.md) has the options.

**Test.** `TestARefusalShowsUntilEveryFreezeHasGotThrough`, which also stops the relay during a try, and moves from version 5 in the middle.

**Cost.** One more decree and its return for each pass.
