# With short blocks, a healthy validator 300 ms away attended no block

**Found** by an independent tester (a model), in the area `engine`. It is [distant-validator-banned](distant-validator-banned.md), found a second time with four equal validators.

**How it showed.** With blocks of 250 ms it missed 116 in a row and was banned. At 200 ms away it missed nine at most.

**Cause.** The leaders' wait was 200 ms whatever the distance, and once the validator had missed a turn it could not attend by leading either.

**Fix.** [The long wait](../waiting-for-attendance.md). The report suggested waiting for the measured round trip, up to 400 ms. That would have left out a slow disk, and any validator further away.

**Test.** `TestAValidatorThatKeepsUpAttendsThoughItsCommitsAreLate`, in its first case.

**Cost.** At this distance and interval the simulator's ledger still makes four blocks a second.
