# A thawed node believed a wiped peer

Found by an independent tester (a model), who was testing the fixes for starting and returning. The last release has it too.

**How it showed.** One of four validators was frozen for 25 s. It thawed while two were down and the fourth had an empty disk, and gave a balance from block 14 of 139.

**Cause.** Any peer that was not far ahead counted toward the third that shows that a node has missed nothing. An empty disk is never ahead.

**Fix.** A peer that [says that it has lost its data](wiped-peer-vouches-for-stale-node.md) does not count. The cost and the limits are there.
Asking that the peer be current would not do: nodes that lost touch together must vouch for each other.

**Test.** `TestAWipedPeerDoesNotPutANodeBackInTouch` fails without the fix.
