# A vote for slower blocks let a dead consumer hold withdrawals many times too long

Found by an independent tester (a model), in the area of stake.

## How it showed

After a vote from 200 ms to 1 s, a withdrawal with a bound of 20 s was paid after 57. By arithmetic, a real network that went from 100 ms to 1 s could retire nobody for 60 days.

## The cause

A deadline is a time and a height. Every vote stored the height of the old hold in the old interval's blocks, and those then had to pass at the new pace. A retiring
consumer's deadline had the same flaw. The deadline for an acknowledgement had its mirror image: it counted old blocks at the new interval.

## The fix

From version 4 of the rules, `ChangePeriods` counts the blocks that are left of each stored wait again, rounding up. `Deadlines.after` counts each past block for the interval of its day,
as the unbonding period does. The block that moves to version 4 also shrinks a wait that an earlier vote had stretched.

Exact counting by eras was not enough. A consumer counts its own blocks of maturity at the interval in force, so after a vote for faster blocks it acknowledges up to 600 blocks later than running
time says, and a tight `retire_after` would end it. The provider's deadline now allows for that count, which both sides take from `Settings.MaturityBlocks`.

The audit measures these waits in running time too. It used to accept the smaller of two counts of blocks. Its new random votes found a gap of its own: it dropped a vote for a later
height if the setting already had that value, which the provider keeps.

## Tests

`TestAVoteOnTheBlockIntervalLeavesEveryDeadlineItsLength` (six cases) and `TestAWaitThatAVoteStretchedUnderOlderRulesShrinksAtTheMove` fail without the fix.
`TestAVoteForFasterBlocksRetiresNoHealthyConsumer` holds the consumer's count. `TestVotesAmidARetirementRaiseNoFalseAlarm` sets the audit against 24 histories of votes; 400 passed once.

The tester's own scene no longer gets past its vote: it leaves `retire_after` at four blocks, which [is now refused](healthy-consumer-retired.md). The limit was not lowered for it, since an
acknowledgement's round trip alone can take over four blocks. With `retire_after=11s` and nothing else changed, the bound is 27 s. The last release paid after 57 s, and this one after 24.

## The cost

Each vote can round a wait up by a block. A client of the last release works out deadlines in the old way, so after such a vote it may show another height than the provider uses.
