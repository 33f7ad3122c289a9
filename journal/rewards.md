# Rewards

## The problem

In release 0.1.0 a fee went to the leader of its block, in a currency that could not leave its ledger. A validator ran
13 ledgers for nothing that it could spend, and a delegator risked a slash for nothing at all. The fees of 13 currencies
must reach a million delegations within a minute, while no block visits the delegators, the slash stays exact, and a running
network moves to the new rules without converting anything.

## Who is owed what

Only the last of these was built. The others were turned down on paper.

| Option | Why not |
| --- | --- |
| Pay the holders in turn, as a slash charges them | At 4,000 holdings and about 25 ms a block, one round of a million takes four minutes |
| Add rewards to the stake, as shares | It serves one currency only, and [shares cannot be slashed exactly](exact-slash.md) |
| An index for each validator and asset, raised at each payout | 1,950 divisions a block, each with a remainder to keep |
| **One index for each asset** | Chosen |

Power is stake, so every unit behind the set earns the same before commission. One number for each asset says what such a
unit has earned so far. A validator's own index is that number times (100% − commission), plus an offset that moves only
when its seat or its commission does. A holder's earnings are its stake times its validator's index, plus an offset that
moves only when its stake does. An operator's commission has the same form. So there is one operation, "change a weight and
keep the sum", and one line in the code that saves a holding calls it for a delegation, a withdrawal, a redelegation and a slash alike.

An offset that is absent is zero, and the index starts at zero. A million delegations from before the move are therefore
already right, and the block that moves does nothing.

The index counts in steps of 10^-16 of a unit and a commission is in millionths, so every product is a whole number of
10^-22 units. Any amount is below 2^53, which makes that less than 2^127. Indexes and offsets may wrap at 2^128, because
only their sums are read. The one division is by the set's power, and its remainder goes with the next block's fees.

## Delegating just before a payout

A consumer's fees come in batches, since each costs the provider a certificate check. Paid on arrival, a batch of 15 s
would give stake that is bonded for that one block fifteen blocks' worth, and after an outage far more.

| Option | Why not |
| --- | --- |
| Pay on arrival | That gain |
| Let new stake earn only from the second payout | Its offset needs the index at a later time. That is a second visit to each holding, or a table of past indexes with a count of references that every change of stake must write. And a backlog outlasts any fixed delay |
| Share a batch by stake × blocks since the last one | Exact to a batch, but each change of stake then looks up 13 past rates, and they can never be dropped |
| Pay the stake after the P that earned it, as a slash charges it | The fairest, with the same table, or else a walk over all holders |
| **Share a batch out evenly over as long as it took to earn** | Chosen |

This is weaker than paying the very stake that secured a block. It removes the moment worth timing, but a delegator who
comes during an outage still shares in the backlog, if it stays. To leave it then earns nothing for 21 days, where the
backlog lasts a day at most.

A batch carries the time at which it was sent. A backlog's batches are of all ages up to the outage's length, so each is
given twice its age, and durations are merged by a mean weighted by amount. With the longest duration instead, anyone could
send one unit with an old date and hold up all the rest. Durations over 60 blocks are merged apart, so that a backlog
and fresh fees do not change each other's pace.

With 1,000 in fees a block, the best block in a test shared out 1,118. After ten minutes without relays it shared out 2,713,
where payment on arrival would have given 600,000. I had expected under 1,100 and about 2,000. A batch that is a block late
overlaps the next, and a backlog's durations are capped and then merged.

## What it costs

`BenchmarkWhatRewardsAddToABlock` runs two providers in turn in one process, each with 150 validators and a million
delegations. One shares out 13 assets in every block. These are medians of 30 blocks, with the state root and without
signatures, at `GOMAXPROCS=2` on a 32-core AMD EPYC virtual machine whose load average was between 70 and 210. All four runs
that had the benchmark to themselves are shown.

| Block | Without rewards, ms | With them, ms |
| --- | --- | --- |
| Idle | 0.047, 0.053, 0.057, 0.052 | 0.065, 0.072, 0.076, 0.070 |
| One delegation to each validator, so that every seat changes | 3.9, 5.5, 11.0, 4.4 | 6.0, 7.8, 19.6, 6.6 |
| 5,000 payments | 50, 58, 70, 43 | 45, 55, 67, 44 |
| 5,000 stake changes | 73, 87, 190, 64 | 103, 132, 276, 109 |
| 4,000 holdings of a slash | 22, 31, 34, 24 | 69, 64, 58, 49 |
| 1,000 claims of 13 assets | | 135, 133, 235, 161 |

Sharing adds 0.02 ms to a block, and about 2 ms if every seat changes, against an aim of 5. The third run, in which the
machine was busiest, missed that. Payments are no slower. **A stake change is 40 to 70% slower,** by 6 to 9 µs in the quieter
runs, and a slash's block takes twice as long. The arithmetic is a small part of that. Most is a second entry in the tree, to be
linked and hashed.

So I also tried the offset inside the holding, as an added field. In three runs of each, side by side, 5,000 stake changes
took 16, 19 and 29% longer than without rewards, against 35, 44 and 56% with an entry of its own. But a client verifies a query
by decoding the state itself, and one of release 0.1.0 refuses a holding with bytes to spare. `stake show` would have failed for
anyone who had not upgraded, from the first fee on. The separate entry stayed, and the trial was not kept. For the same
reason commissions have a query of their own.

## Compared with Interchain Security

This follows the `cosmos/interchain-security` repository's page on reward distribution, its FAQ, and the provider's
`distribution.go` at commit `05fd5f3`.

| | Interchain Security | Harbor |
| --- | --- | --- |
| What is sent | A share of the fees and inflation that the consumer chooses | All fees |
| How | Every so many blocks, over an IBC transfer channel | Every 15 s, in the packets that the built-in relays carry anyway |
| Which currencies | Those that governance has put on a list, against spam | Each ledger's own. A quorum has approved its launch |
| When it is paid | All at once, to the validators of that moment | Evenly, over as long as it took to earn |
| Against latecomers | A validator must have served that consumer for some epochs. That rule does not reach delegators | No block pays much more than the last, for anyone |
| Work of a payout | Each consumer's validators are visited | One addition for each asset |
| Commission | Can differ for each consumer | One rate, which rises by a point a day |
| Tax | A part goes to a community pool | None |

Its validators may opt in to some consumers and not to others, so it needs a set and a rate for each. In Harbor every
validator runs every ledger, and that is what lets one index serve them all.

## How it is checked

`internal/lab/stakemodel` credits every holder in every block, in integers of any size, and has no index or offset. After each
block it demands the same claims, the same claimable amounts and the same pool, and that every 10^-22 of the pool belongs
somewhere. 200 random histories agree with it, over 68,492 provider blocks with 7,616 batches of fees, 7,980 claims, 1,053
penalties and 681 retirements. The simulator uses the same model. The audit works out each claim once more, from a running
network's blocks.

| Planted bug | Histories that fail, of 12 |
| --- | --- |
| A claim leaves the offset as it was, so a reward is paid twice | 12 |
| The same for a holder that has left | 11 |
| A slash does not move the offset | 11 |
| A validator goes on earning without a seat | 12 |
| A claim drops its fractions | 12 |
| Fees are paid on arrival | 12 |
| A commission rises at once | 11 |
| The remainder of the division is dropped | 0 |

The last was a surprise. With a power of a few thousand, the remainder is 10^-12 of a unit, and never adds up to one that a
query could show. A test with a power of 6 × 10^15 now catches it.

A devnet made by release 0.1.0, with fees on three ledgers, was moved to the new rules, loaded and slashed. Its claims passed
the audit, and the old `harbor` still showed stake and paid.

## The limits in full

1. A transaction pays its fee into its ledger's **fee pool**, the account `hb1lxgctd6x6zqg4jda4q6g2r844wsetzz0v0e4sz`.
2. Every 15 s a consumer sends what its pool holds to the provider's pool, as ordinary transfers. That includes any other
   ledger's currency that users paid into it, 32 currencies at a time. A provider whose state is full still takes them.
3. The provider shares that out evenly over its next blocks, for 15 s plus twice the time that the transfer took. The
   provider's own fees, and anything that a user pays or transfers to its pool, are shared out in the same block.

- **Fees go to the stake of the blocks that share them out,** not to that of the block that charged them. A new delegator
  shares in the half minute of fees before it came, and one that leaves misses its last half minute.
- **After an outage of the relays, each fee is shared out over twice the time for which it waited.** For steady fees the backlog
  so takes about as long as the outage lasted, and for one that was paid at its start twice as long. It takes at most
  `trust_period` plus 15 s. A fee counts as backlog if it is to take over 50 s plus ten blocks. Fresh fees do not wait for it, and nothing that a user sends hurries it. Meanwhile all stake earns two to three times the usual
  rate, including stake that was delegated during the outage. That is a poor trade for someone who comes only for the backlog, since
  leaving again means earning nothing for `unbonding_period`.
- **A retiring consumer sends its fees in each of its last blocks.** If it stalls instead, those of its last 15 s stay in
  its pool, and a successor sends them. Rewards in a retired ledger's currency can still be claimed.
- **While the provider is still on version 1 of the rules,** a consumer on a later version holds its fees until the provider has moved.
- **One claim pays up to 64 currencies,** those of running ledgers first. The others stay yours, and take turns in the next claims.
- **One claim covers about 400 validators,** or about 20 once 700 currencies have paid fees. An account that has earned with more gets `too_much_work`.
  It can then claim from up to 64 at a time, with `--validator`.
- **A claim that would pay nothing fails** with `no_rewards`. A provider whose state is full still takes claims.
- **A delegation that has changed since the first fee takes about 90 bytes more of the provider's state,** and 16 for each
  asset that has ever paid a fee.

With a million delegations and 13 assets, sharing adds 0.02 ms to a provider block, or 2 ms if every validator's power changes.
Rewards make a change of stake about 50% slower to run, and do not slow a payment.
