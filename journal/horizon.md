# The horizon

Three questions must never get inconsistent answers: may this withdrawal be paid, is this evidence in
time, and may this history be dropped? With a rule for each, an error of one block at any edge makes
stake both paid and liable, or leaves evidence without its set. The provider answers all three from
one height. [The entry on ICS-28](ics-28.md) compares that with a list of consumers for each unbonding.

The horizon is the greatest height that is an unbonding period old, that every consumer has matured
through, and that is not above the P of an unsettled penalty. Stake that left in block L was part of the
sets below L. It is paid when the horizon is at least L, and evidence needs a P of at least the horizon.
Within a block, evidence is taken first and the horizon moves last, so evidence in the very block in
which an entry falls due holds it back.

## What has to be remembered

A real network keeps 21 days, or 1.8 million blocks. The sizes here are arithmetic, for 150 validators;
only the last option for each was built.

| What | Option | Size |
| --- | --- | --- |
| Block times | An entry for each block | Over 200 MB, even when idle |
| | **64 blocks to an entry** | About 30 MB |
| Sets | The whole set at each change | 13 KB a block: 24 GB if every block changes it |
| | Members when they change, and powers each time | As bad if someone flips the last seat in every block, which costs one unit |
| | An entry for each change of a validator's power | Up to 20 KB a block |
| | **The update log, which consumers need anyway, and a whole set every 32 updates** | The log and about 400 bytes an update |

The log itself is the largest part. If all 150 powers changed in every block for three weeks it would
be about 2.5 GB. Nothing here prevents that but fees.

A past set is rebuilt from up to 31 updates. Evidence names its signer by index, so even a repeat needs
the set before it can be turned away. In the worst case that took 1,038 µs a copy, nearly as much as
checking a certificate, which would have made it pointless to refuse repeats before their signatures.
With the last 64 sets kept it takes 42 µs. They are filed under the hash of the newest update, which
commits to the whole log, so a block that is thrown away cannot leave a wrong one.

## Votes that change the periods

Read literally, "an unbonding period old" lets a vote for a shorter period release stake early, and
"`trust_period` more" lets it retire a consumer that still holds a longer lease. So a change never
cuts a wait that has begun.

| Change | Effect |
| --- | --- |
| Shorter `unbonding_period` | Each block records when its own period ends. Later exits queue behind it, since there is one horizon |
| Longer `unbonding_period` | It also holds what already waits |
| Shorter `trust_period`, `clock_allowance` or `maturity_period` | No consumer is retired before the last lease and window of the old length have ended |
| Longer ones | A retirement under way is put off, since that consumer may still take them up |
| Shorter `maturity_period` | Nobody is overdue before a last period of the old length, and `retire_after`, have passed |

One date for all blocks, set at the vote, would have been less to store. But it would make an exit that
had an hour to go wait a whole further period.

## Bounds

| Work in one block | Bound |
| --- | --- |
| Moving the horizon | A binary search over block times |
| Payouts | 2,000 holdings |
| Dropping history | 256 entries of each of three kinds |
| One consumer's reports | 192 look-ups of a set |

A packet may hold 4,096 reports, and a downtime report of 20 bytes can cost a rebuilt set. So the provider
may stop part way through a packet. It keeps its place in the outbox but does not take the header, so
the acknowledgement waits, and the relay's next packet carries on from there.

Measured as in [the entry on the slash](exact-slash.md): 100,000 withdrawals that fall due together are
paid in 50 blocks, of 39 ms at the median and 53 ms at worst. An idle block with 12 consumers takes
0.25 ms. `TestStateDoesNotGrowWithTime` checks that the count of entries stays the same, busy or idle.

## What `latest` promises

A waiting withdrawal shows when it will be paid at the latest. For each consumer that has not matured
through it, that assumes the worst: it acknowledges everything earlier, stalls, becomes overdue and is
retired. The payout queue and any open slash are added. Waits also count in blocks, so the bound holds
only while blocks come no more than a tenth slower than `block_interval`. A later penalty or a vote can
move it, and with `retire_after = never` there is none.

## What `stake show` reports

| Reason | It waits for |
| --- | --- |
| `unbonding_period` | The time in `earliest`, which moves on if the provider stops or is slow |
| `consumers` | The acknowledgements of those in `waiting_for` |
| `penalty` | A slash that is being collected |
| `payout_queue` | Older payouts |

`latest` is when it will be paid even if those consumers never answer, provided that the provider's blocks are at most a tenth slow.
By default it is `null` while a consumer has yet to acknowledge, since only a vote ends that wait. `late` lists the consumers that may need one.

| Field of a penalty | Meaning |
| --- | --- |
| `stake` | What the slash was computed on: the sum of those amounts over all holders |
| `proven_heights` | At how many provider heights an offence has been proven |
| `raised_from` | The slash's earlier amounts, if later evidence raised it |

## The exact waits in release 0.4.0

outage from using up the time in which evidence can be recorded. To keep its state small, a consumer
times at most 1,024 values of P in a period, so one may mature a thousandth of the period late.

A vote cannot be undone, so first try to bring the consumer back. One that runs again can still be called late for up to `maturity_period`.

A consumer is late once its acknowledgement lags by ten blocks, `maturity_period` ÷ 256, and the shorter of an hour and half of `maturity_period`. A vote can be in time only if
`unbonding_period` is over that lag + 2 × `maturity_period` + `trust_period` + `clock_allowance`. A devnet's is not.

With a `retire_after`, the provider gives the notice by itself. An outage of all relays for that long then ends a healthy consumer.

A wait that is under way keeps the longest period that has been in force since it began.

| Setting | What keeps the old value |
| --- | --- |
| `unbonding_period`, `maturity_period` | Stake that left by the block of the vote, even if a consumer learns of both in one packet |
| `retire_after` | The deadline for acknowledging every block up to the vote. `never` is not a deadline, so a vote that replaces it applies at once |
| `trust_period`, `clock_allowance` | The provider's wait before it retires a consumer. The lease itself shrinks, which only halts a consumer sooner |
| `launch_grace` | Every ledger that has launched |
| `downtime_window` | Every window that is open |

No vote restarts a wait. One that lengthens a period puts off a retirement by as much as that period exceeds its longest value since the notice.
After a vote on `block_interval`, the blocks that are left of each wait are counted again at the new interval.

The horizon passes heights in order, so stake that leaves just after such a vote waits behind what left before it.
Version 1 of Harbor's rules lacks most of this protection, and does not count blocks in `unbonding_period`. Both apply to waits
that are under way when a ledger moves on from it.
