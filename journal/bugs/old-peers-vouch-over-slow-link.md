# Peers with an older program vouched for a node behind a slow link

The code that this is about is gone: [programs of 0.1 and 0.2 are no longer served](../old-programs-dropped.md).

It was left over from [an earlier fix](slow-link-serves-stale.md), whose bug an independent tester (a model) had found in the core.

**How it showed.** Three of four validators ran 0.2.0, and the round trip of the upgraded one grew by a second each second. On the real programs, 110 of its 297 answers lacked a payment
whose receipt was over 12 s old, the worst by 20 s. Such peers also vouched after they had [committed a handover](handover-leaves-stale-node.md).

**Cause.** An older program returns no echo, so nothing dated its word. `standing.Proof` and `standing.Touch` took that as new.

**Fix.** Both exceptions are gone. Where a newer peer gets an echo, an older one is asked for a piece of the snapshot at height 0, with the echo's number as the piece's. It says that it has none, and repeats the number.
That answer takes the bulk lane, and 0.2.0 empties the urgent lane first. So any `Status` that is read after it was made after the question. The node asks for one, and that stands for the echo's answer.

A status gives its lock's round, but not the block. It counts only if the node's own lock is of that round or a later one, and keeps the set: once a block is final, every later lock is on it.
An older peer's word that it is current has this very bug. So it no longer lets a peer that is ahead count, nor a follower rest on that peer alone.

| Option | Verdict |
| --- | --- |
| Do not count those peers | Not run. During an upgrade, a halted ledger's new nodes would refuse queries, and the packets that end the halt |
| Count their replies to `Status` | Not run. They also send some unasked, and drop questions when the asker is in debt |
| The chunk alone | First dismissed, since its answer has no height and says nothing of a handover. The status after it has both |
| Send both questions at once, to save a round trip | Not run. If the status is dropped for debt, the chunk would date an older one |

**Test.** `TestOlderPeersDoNotVouchOverASlowLink` and `TestOlderPeersVouchOnlyUnderALockThatKeepsTheSet` fail without the fix. `TestAHaltedLedgerStaysReadableAmongOlderPeersOnAFewQuestions` guards the other side.
The real programs then gave no old answer: the worst lacked a payment of 4.9 s before. A devnet of 0.2.0 with one halted and one retired ledger was upgraded a validator at a time.
The first one's nodes stayed readable among three older peers, and its relay ended the halt. `TestAFollowerNeedsOverAThirdOfThePowerInOlderPeers` fails without the rule for followers. That for a peer that is ahead has no test of its own.

**Cost.** Nothing while blocks come on time, or once the peers have upgraded. Otherwise an echo takes four messages and two round trips, and waits behind the blocks that the peer is serving.
While a ledger is stopped and the node must rest on older peers, it refuses queries in these cases:

- Their round trip is over about a second, for part of the time.
- They are locked on a block that changes the set, or that the node lacks.
- It is a follower, and its eight links reach neither an upgraded validator nor a third of the power.
