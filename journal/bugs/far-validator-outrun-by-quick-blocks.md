# A distant validator never caught up with a busy quick ledger

An independent tester (a model) found it. At a gap of 20 ms, one restart had a validator 300 ms away banned.

**Cause.** Catching up kept four requests open at a peer, and 32 in all. Early messages were held for eight heights. Those bounds suit one block a second.

**Fix.** A node asks for up to four turns of blocks at once, also when it fetches old ones, within the same bounds in bytes. It holds early messages for as many more heights as a turn may have.
It asks so much only of peers that announce version 6 of the rules, since release 0.4.0 drops requests beyond eight. A server still queues eight for each peer, and lets the rest in one by one, so a long run delays nobody else.

**Left as they are.** `SnapshotGap` weighs a download against running blocks, whose cost goes by their number. A page of an account's history still ends after 32 blocks.

**Test.** `TestQuickBlocksDoNotOutrunAFarOrSlowValidator`. At 20 ms and 400 ms away, and at 70 ms and 900 ms away, the validator attended no turn of 24, and now attends all.

**Cost.** A server may hold 400 more small requests for each peer.
