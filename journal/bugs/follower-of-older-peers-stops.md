# A follower of 0.2.0 validators stopped serving for good

The code that this is about is gone: [programs of 0.1 and 0.2 are no longer served](../old-programs-dropped.md).

**Found by.** An independent tester (a model), whose area was breaking the fixes for slow clocks.

**How it showed.** An upgraded follower linked to eight of 25 validators, all on 0.2.0. Its monotonic clock gained 8 s on the ledger's time, or one block was stamped 8 s ahead. It followed every block, on quick links and with a right clock, and said "still catching up" from then on.

**Cause.** [Dating blocks by the monotonic clock](slow-clock-hides-slow-link.md) brought it in. That measure gives up [only the delay that echoes rule out](clock-step-on-far-link-never-serves.md), and it took only echoes that vouch. Older peers vouch only with over a third of the power, which this follower's never held.

**Fix.** For a follower, the echo of any one older validator that is level with it bounds the delay. It still vouches for nothing. A block's age is still at least what the wall clock says, so no answer is staler than before the measure came.
Going by the wall clock alone among such peers was rejected, since a slow clock would hide a slow link again.

**Tests.** `TestAFollowerOfFewOlderPeersAnswersAfterStampsThatWereOnceAhead` failed before. `TestASlowClockDoesNotHideASlowLinkToFewOlderPeers` guards the other side.

**Cost.** An older validator may itself be behind a slow link. A follower that has a quick link to one, and gets every block late, goes by its wall clock alone. If that is slow too, it hides as much of the delay.
