# A short `retire_after` retired healthy consumers

Found by an independent tester (a model), in the area of stake.

## How it showed

With blocks of 250 ms and periods of 90 s, validators voted for `retire_after=4s`. Quill had made every block on time with all relays up, and got notice.

## The cause

Harbor's own pacing made the acknowledgement late. A heartbeat waited up to 30 s whatever `retire_after` said, and a consumer marks a new P only every `maturity_period` ÷ 1,024. The setting was allowed from 1 ms.

## The fix

- A relay's pause is at most an eighth of `retire_after` in both directions. That replaces the special case for acknowledgements, and needs no new rules.
- `network init`, and votes from version 4 of the rules, refuse a value under `maturity_period` ÷ 256 plus ten blocks: 28 minutes on a real network.

The limit is in `Settings.CheckMargins`, and not in `Check` as was suggested. Old votes, geneses and network files pass through `Check`, so replay and start-up would break. A limit binds
only a motion that changes one of its terms, so a network that is below it can still vote on other things.

## Tests

`TestHeartbeatsComeOftenEnoughForTheShortestTimeoutThatAVoteCanSet` and `TestOnlyTheStrictRulesRefuseAVoteThatWouldEndAHealthyLedger` fail without the fix. A first test on the provider's harness passed
without it, since that harness relays at every block, and was dropped.

## The cost

More heartbeats under a timeout of less than four minutes. The limit covers pacing only: with a timeout near it, a relay that is a few blocks late still ends a consumer.
