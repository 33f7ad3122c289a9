# A validator on a thin link stays level only with some orders of leaders

**Found by.** The developer (a model), when [version 6 of the rules drew new leaders](tests-and-the-order-of-leaders.md) for every test.

**How it shows.** With a downlink of 1.5 times its need, a validator fell 4 to 13 blocks behind on 7 of 16 networks, where the test allows 3. After an outage, at 1.3 times, it was not level in time on 3 of 16.

**Cause.** A log of one run shows eight copies of one part of 26 KB within 0.9 s. The node asked a carrier, asked five times for shards, and twice for the block by its height, before it took its link for thin.

**Tests.** `TestAValidatorStaysLevelOnALinkThatItsPeersShare` and `TestAValidatorCatchesUpOnALinkWithLittleToSpare` now run on eight networks each, with their old bounds, and are expected to fail.
