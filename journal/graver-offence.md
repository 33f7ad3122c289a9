# A graver offence, and waits that nothing shortens

Version 3 of the rules replaced the raise that is described here: see [every-backer-pays.md](every-backer-pays.md).

## The problem

Release 0.1.0 fixed a slash on the largest stake proven within five blocks of the ban, and called all later
evidence a duplicate. But the offender decides when the ban comes. On a devnet, v3 held a stake of 10 for a
moment and then 1,000,010. With Quill's relays stopped it double-signed there, and reported itself at the
old height. The relays returned 7 s later. Nothing was burned, where 50,000 was right, and the audit passed,
since it had been taught the same rule. The docs even listed it as a caveat.

## When later evidence counts

Only the last of these was built. The others fail on paper.

| Option | Why not |
| --- | --- |
| Wait longer than five blocks | A relay can be down for days, and the promise is a penalty within a bounded number of blocks |
| Slash the largest stake since the horizon | It needs no second step, but charges holders who backed no offence |
| A second penalty | The promise is one, and a holder who backed both offences would pay twice |
| Raise on any larger stake | Stake moves a little in every block, so a slow flood could send every holder through the slash again and again |
| **Raise on a stake over a tenth larger** | Chosen. A penalty has at most 146 stages between a stake of one and one of a million, and an offender saves an eleventh at most |

A raise is the same penalty opened again. Its proof is replaced, its slash is due in five blocks, and it is
unsettled. So the window for heavier evidence, the hold on the horizon and the freeze are the code that the
first slash uses. A collection that is under way simply ends: what it burned counts, and nothing queues.

## Who pays the rise

The total must be what the graver evidence alone would have cost, and nobody may pay twice, or more than its
share of an offence that it backed. That is easy while the holders are the same. If Alice paid 100 for the first offence and
had left before the second, the others' unpaid shares add up to 100 more than the rise.

| Option | Why not |
| --- | --- |
| Charge every unpaid share in full | It burns more than the slash |
| Give Alice her 100 back | It mints what was burned, and she did back an offence |
| Charge unpaid shares in order of address until the rise is reached | One pass, but the last addresses pay nothing, and an offender can choose its address |
| **Spread the rise over the unpaid shares in proportion** | Chosen. It takes one pass to add them up and one to charge |

I first meant to work out what each holder had paid from its stake at the first P, which needs no state.
That fails twice. The horizon can pass the first P while the graver one is still in time, and after one raise
in proportion, a payment no longer follows from any one height. Holding the horizon at the first P would delay
every withdrawal on the network. So each charge is now written to a tab, which is dropped once the horizon has
passed the offender's last seat.

The discarded idea still serves for a slash that version 1 of the rules collected, which has no tab. It can
be raised while its P is at or above the horizon. After that it is final, rather than risk a double charge.

| 100,000 delegators | Blocks | Median ms | Worst ms |
| --- | --- | --- | --- |
| A slash in 0.1.0 | 26 | 23 | 32 |
| A slash with its tab | 26 | 34 | 62 |
| The same two, after each holder has redelegated and undelegated | 50 | 41 and 44 | 75 and 68 |
| A raise that charges every holder again | 51 | 15 | 42 |

These are single runs of the benchmarks in `internal/crosschain/provider`, with `GOMAXPROCS=2`, on a 32-core
AMD EPYC virtual machine that was busy with other work. The raise's median is low because half of its blocks
only read.

## The rest of the path

- A consumer recorded 32 pieces of evidence against one key, and no more. An offender could fill those with
  trifles and keep the real one out of the outbox, the only route that holds the horizon. Past 32, a piece on
  a stake over a hundredth larger than any before is now recorded too. With a tenth here as well, the two
  margins would have compounded to 21%.
- Pools and relays needed no change. They ask the provider's own rule whether evidence is redundant, and
  under one version of the rules that answer never turns from yes to no.
- `harbor evidence submit` had a copy of the old rule, and would not even have sent the evidence. It now reads
  `graver_stake` from the penalty.
- `harbor stake slashes` took charges to come in the order of the penalties. Collections now run in the order
  in which they were fixed, and `raised_from` lets a client rebuild that order.

Left open: with `downtime_outcome = jail`, a graver report that comes after the unjailing changes nothing.

## Waits

**An outage used up the time for evidence.** The unbonding period was the one wait that counted only time,
and an offender was paid four blocks after it undelegated. A cap of 600 blocks, as on a consumer, would leave
ten minutes of three weeks. A deadline in blocks, as for retirement, goes wrong when `block_interval` changes:
a vote from 1 s to 10 s would turn 21 days into 210. So each block adds the interval of its own day to a
running time, and the period must pass in that too. The price is that slow blocks lengthen every withdrawal.

**A vote shortened waits under way.** An exit matured in 4 s instead of 30. The obvious fix, storing the
period with each mark, misses a consumer that gets the exit and the vote in one late packet. So the old period
holds for every provider height up to the vote's. The same fault was in `retire_after`, `launch_grace` and
`downtime_window`, and in an `unbonding_period` that was lengthened and then shortened.

**A holder could not leave.** Delegating in 512 blocks filled the same list that an undelegation adds to.
Withdrawals now have a cap of their own, whose last place is kept for one that takes all.

## One model of stake

The simulator and the tests of `internal/crosschain` had a model each, and both would have had to learn the
raise. They now share `internal/lab/stakemodel`, which takes the stricter half of each. It reads signed
operations and demands the exact horizon, as the tests did, and demands each charge and payout as an event, as the
simulator did. 500 random histories agree with it, over 171,234 provider blocks with 92 raises, 42 of them
spread in proportion. About half of the histories start under version 1 and move.

| Planted bug | Histories that fail, of 12 | First seed of the simulator that fails |
| --- | --- | --- |
| Graver evidence is a duplicate | 3 | 55 |
| A raise charges every unpaid share in full | 3 | Not tried |
| A raise forgets who has paid | Not tried | 168 |
| Unbonding counts only time | Not tried | 2 |

I expected the simulator's new adversary, the confessor, to catch the first of these at once. 2,000 seeds
missed it, although the right code raised a penalty in one seed of 50. The checkers read final blocks, and
evidence that is turned away is in none. The confessor now asks the model whenever a node calls its evidence a
duplicate. The audit and the witness also read only blocks. They see ignored evidence when it came through a
consumer's outbox, and cannot when it was refused at the door.
