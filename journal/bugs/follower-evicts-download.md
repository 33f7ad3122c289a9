# A fast follower made a slower node start its download again

**Found by.** An independent tester (a model).

**How it showed.** A follower fetched 3.1 million balances at 6 Mbit/s from a validator that prunes. A second one joined over a fast link, and the first one's checkpoint was withdrawn with 57% fetched.

**Cause.** A peer kept one older checkpoint: the one with more requests, whoever had made them. A state in memory had no such rule at all, so [a node never caught up](state-over-1gib-cannot-be-fetched.md) if pruning peers replaced snapshots faster than it could fetch one.

**Fix.** `catchup/demand.go` has one rule for both. A state that was asked for since the last one stays, for at most eight newer ones. At most three stay so: validators' first, and then the oldest.
Requests for the blocks after a fetched state keep it too, and pruning keeps the blocks since the oldest state that is served.

A status has room for two heights, and release 0.4.0 refuses more. So it names the newest and the oldest, and a node goes on asking a peer that has given it chunks until that peer says that it lacks them.

A slow download now ends, far behind, where another jump would seem worth it, and so on for ever. So a jump must be longer than the lag that the last one left.
The least gap for a jump now counts turns. As 120 blocks, it was 8 s on a quick ledger.

**Tests.** `TestAFastDownloadDoesNotPushOutASlowOne`, `TestStrangersCannotPushOutTheCheckpointThatAValidatorFetches`, `TestASnapshotStaysWhileItAndTheBlocksAfterItAreFetchedButNotForEver`,
`TestADownloadGoesOnWhileItsStateIsServedThoughNoLongerNamed`, `TestAJumpMustBeLongerThanTheLagThatTheLastOneLeft` and `TestTheGapThatIsWorthAJumpCountsTurns`. In the tester's script the slow download now ends in one go, after 1,391 turns. A state in memory was not tried on real processes.

**Cost.** Anyone can make a node keep three older states, and the blocks of eight periods between snapshots. Before, it was one older checkpoint.
