# 64 validators on standby shut out every follower and newcomer

Found by an independent tester (a model), in the area of the core.

## How it showed

With 12 seats and 64 on standby, a follower and a joining validator were both at height 0, with no peer, after 60 s.

## The cause

A validator outside the set dials every member, and is a stranger there. A node has 64 places for strangers, and gave them for good to whoever came first. So one node's limit was that of the whole network.

## The fix

A full node now shares the newer half of its places. Followers and strangers with a key can each claim half of those at once. Within a kind, a newcomer takes the place of a random one that has been linked for 20 s.
The eight places of one address are shared in the same way. The limits on strangers' number, memory and processor time are unchanged, and so is the engine.

The 20 s are a new timer. Without them, strangers that dial again at once would turn each other out as fast as they can shake hands.

| Considered, and not built | Why not |
| --- | --- |
| A validator outside the set dials eight members | The limit stays at 64 for eight seats or fewer, and every validator would need new links to nearly all members when it is seated |
| Places for the highest-ranked on standby | A consumer's node knows only the set, and a newcomer has no rank |
| More places | It only moves the limit |
| All places take turns | A flood from eight addresses could then turn out every honest stranger |
| The oldest of the newer half gives way | Links have about the same order at every node, so one peer would lose them all at once |

## Tests

`TestValidatorsOnStandbyShutOutNeitherFollowersNorNewcomers`, `TestAFloodOfEitherKindLeavesTheOlderHalfOfTheStrangersLinked` and `TestAFollowerLinksToANodeThatIsFullOfValidatorsOnStandby` fail without the fix.
On the tester's devnet both the follower and the validator had caught up within 20 s. The simulator has no limit on places, so it does not exercise this.

## The cost

A node with too many strangers replaces up to 32 links in 20 s. A stranger in the newer half can lose its place, to a hostile one too. Past 64, a validator on standby lacks links to some members, and
gets them when it is seated, as both sides then dial and it needs no place. Where very many share few seats it can be without any link for a while, and must then catch up. Strangers still share one budget of processor time.
