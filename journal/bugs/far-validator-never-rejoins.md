# After a restart, a validator whose round trip was longer than a block never signed again

**Found** by an independent tester (a model), in the area `engine`.

**How it showed.** With blocks of 100 ms, a validator 150 ms away attended half of them. After one restart it stayed two or three blocks behind for good, and was banned.

**Cause.** A node held early messages only for the next height. A fetched block comes a round trip after the news of it, and by then the messages of the following heights had been dropped, so those had to be fetched too.
Leaders did not wait for it either, since they wait only for a peer that does not trail.

**Fix.** Messages are held for eight heights, within the same bounds of bytes and number. And a validator that trails a little may ask for [the long wait](../waiting-for-attendance.md), in which it catches up.

Holding messages of any height was rejected: a node that is far behind would go through its full store again at every block.

**Test.** `TestAValidatorThatKeepsUpAttendsThoughItsCommitsAreLate`, in the cases with a restart. All of them fail without the long wait, and that at 500 ms also fails if messages are held for one height only.

**Cost.** A held message may be looked at eight times, and not once. A round trip of over 15 blocks is still too far.
