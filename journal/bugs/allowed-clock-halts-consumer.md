# Clocks within `clock_allowance` halted a consumer, if that was longer than `trust_period`

Found by an independent tester (a model), in the area of cross-chain validation.

## How it showed

A vote set `clock_allowance=30s` and `trust_period=10s`. With two of four clocks 20 s ahead, Quill refused payments as halted while all nodes and relays were up.

## The cause

A node judges the lease by its own clock, so one that is ahead sees that much less of it. Nothing compared the two settings.

## The fix

`network init`, and votes from version 4 of the rules, require a `trust_period` of at least `clock_allowance` plus three blocks (`Settings.CheckMargins`).

Requiring only that it be longer was not enough. With 63 s and 60 s a heartbeat came every four seconds, and the fastest clock had a lease of three. So a heartbeat's pause is also at most a third of the difference.

## Tests

`TestOnlyTheStrictRulesRefuseAVoteThatWouldEndAHealthyLedger` and `TestHeartbeatsKeepALeaseAheadOfTheFastestClockThatIsAllowed` fail without the fix.
One older test voted for a `trust_period` of 3 s beside an allowance of 2 s, and now votes for 5 s with the same assertion.

## The cost

None on the defaults. A network that has such settings keeps them until it votes. A devnet may still start with them, since all its nodes share a clock.
