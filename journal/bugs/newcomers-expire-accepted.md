# Later senders of costly transactions made accepted ones expire

**Found by.** An independent tester (a model).

**How it showed.** One sender's 2,400 costly transactions were accepted with a minute to live, and needed 31 s of blocks. Six later senders kept sending. About 600 of the first sender's expired.

**Cause.** A door counts on half of each block going to the oldest transactions. They got that half only when bytes ran out. When work ran out, seven senders got a seventh each.
[Letting newcomers in](costly-sender-shuts-out-others.md) made that worse, since nothing asked what the accepted ones still needed.

**Fix.** While blocks run out of work, a node forwards the oldest in every second place. And while what it holds needs over a quarter of its part of the blocks, a later sender gets only one transaction in at a time.

**A wrong guess.** With a half in place of that quarter, one of the 2,400 still expired.

**Cost.** Beside a long queue of costly transactions, other senders get about one transaction into each block through that node.

**Test.** `TestLaterSendersLeaveAnAcceptedBurstWhatItNeeds`. The tester's script passed in one run, and so did that of the newcomer who was shut out.
