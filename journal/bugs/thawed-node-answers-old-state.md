# A thawed node took queued messages for news

An independent tester (a model) found it, in the area `engine`. After a freeze of 20 s, nodes called themselves caught up and answered from before the freeze for up to 2.3 s.

**Cause.** Messages were dated when they were read, so those that had waited in the sockets showed peers to be alive and level.

**Fix.** After a loss of touch, a peer on an old link counts only once it has returned an `Echo`. A block counts only if it is under 3 s old. Uptime now also runs through a machine's sleep. See [Fresh proof](../fresh-proof.md).

**Test.** `TestMessagesThatWaitedThroughAFreezeDoNotMakeANodeCurrent` fails on the old code. `TestANodeOfAStalledLedgerIsCurrentAgainAfterAFreeze` shows that the echo brings a node back without a block, and `TestUptimeCountsASleepAndNeverGoesBack` covers the clock. No real machine was suspended.

**Cost.** One added message, sent only to peers with rules version 4. Older programs are [dated in another way](old-peers-vouch-over-slow-link.md).
