# Waiting for attendance

A block records only commits of its parent, and a validator must attend 5% of blocks or be banned. So one whose commit is always a little late was banned though it signed everything.
Four reports came to this: [two](bugs/distant-validator-banned.md) by [distance](bugs/far-validator-never-attends.md), one by [a slow disk](bugs/slow-disk-never-attends.md) and one by
[a restart](bugs/far-validator-never-rejoins.md).

## The options

| Option | Outcome |
| --- | --- |
| Blocks carry late commits of earlier heights | It costs no wait, but changes `chain.Body`, which released clients decode. Not built |
| Wait for the measured round trip | It does nothing for a slow disk, and a peer can lengthen its round trip at will. Not built |
| Wait up to a second for every linked validator that is long absent | Tried. A mute validator then costs that second at every eighth block, and one that restores a snapshot would for minutes |
| Wait up to a second for one that asks as soon as it has missed seven blocks | Tried. A few seconds of trouble at one validator, which endanger nobody, then delay everyone's blocks |
| The same, but it asks only once it is in arrears | Kept |

Arrears grow by one for a missed block and fall by seven for an attended one. A plain run of missed blocks would let a minority record the validator once just before each run was long enough.
From arrears of 256, or an eighth of a shorter window, a validator that has missed seven blocks sends `Late` at every eighth height, if it may sign and its head is fresh. Leaders of those heights then wait for its commit, until a second after their block is due.

The wait of 200 ms stays beside it. Ledgers on rules 3 have only that, and it needs no request. With the long wait alone the first attendance comes after 16 blocks or more, by when a distant region has lost its turns.

## What each part is for

Each row was switched off by itself, and a test in `internal/lab/sim/attendance_test.go` failed.

| Part | Without it |
| --- | --- |
| Voters allow the second whenever the state shows a long absentee, whoever has asked | They skip the leader that waits. Going by requests would let a faulty validator ask only the leader |
| A validator that is one height behind still adds its commit at those heights | With a slow disk it hears of the next height first, counts as behind, and signs nothing |
| The block's room is let out by its due time, and not by the end of the wait | The commit ends the wait early, no room has built up, and the block is empty |
| Messages are held eight heights ahead | At a round trip of five blocks it never gets from fetching back to voting |

A silent leader is still skipped after a beat and a patience. Such a height is left out of the patience and clears no leader's strikes, or the waits would lengthen every timeout. `Final.Took` keeps the wait, since users feel it.

## What it costs

The figures are from before the rule on arrears, which changes when the waits begin and not how long they are.

In the simulator, one of ten equal validators is moved away from a quorum in one room. Each cell has the blocks of 64 that it attended, and the mean time between blocks in ms.

| Round trip or flush | Interval 10 ms | 100 ms | 250 ms | 1 s |
| --- | --- | --- | --- | --- |
| None | 64; 10 | 64; 100 | 64; 250 | 64; 1,000 |
| 300 ms away | 8; 53 | 7; 117 | 10; 250 | 64; 1,000 |
| 600 ms away | 8; 84 | 8; 162 | 8; 266 | 64; 1,000 |
| 1,000 ms away | 8; 135 | 8; 212 | 8; 344 | 8; 1,000 |
| 1,500 ms away | 0; 135 | 0; 225 | 0; 375 | 8; 1,000 |
| A flush of 200 ms | | 6; 212 | 8; 254 | 63; 1,000 |
| A flush of 900 ms | | | | 7; 1,000 |

The row for 1,500 ms is also the worst that a faulty validator can force at the three short intervals: a second in every eight blocks. It wins no turn by that, and must still attend 5% itself. A faulty leader
can use the same second whenever some validator is long absent.

These blocks were empty, so a commit took one round trip. One that must ask a collector for the certificate takes two, and the manual states that bound.

Where nobody asks, nothing waits. The default exam's calm and cut phases are the same to the millisecond. Over five seeds the worst region's p99 went from 1,330 to 1,343 ms when the largest validator returns, and from
1,649 to 1,713 ms when 30% freeze. Single seeds differ by more than that, and the cause was not traced. With blocks of 250 ms the calm phase and the late leaders' exam are unchanged.

## What is left

- Of the random exam's seeds 1 to 24, seed 23 now breaks its bound on waits: 6 of 557 transactions are late, with 2,332 ms against 2,044. The first guess was the long wait, which led to the rule on arrears, but that changed nothing.
  Its trace shows no long wait. The run parts from the old one by a millisecond 20 s earlier, and the late transactions meet a fresh cut. About one seed in a hundred broke that bound before; too few were run to compare the rates.
  It was later traced to [an older fault](bugs/overtaken-validator-not-told.md), which is fixed.
- After a restart it attended nothing at 600 ms with blocks of 10 ms, or at 1,500 ms with blocks of 100 ms. Among four, 450 ms was already too far for blocks of 10 ms. A node fetches at most 32 blocks in a round trip, so it probably
  never catches up there. That was not traced. Nor does one attend whose flush is longer than the interval. The manual states both limits.
- `Late` goes only over direct links. A validator that is both late and behind a cut from most leaders gets no long wait. That was [mended later](bugs/late-behind-a-cut-banned.md).
- A validator that lives on the waits misses seven blocks in eight, so the supervisor's warning of downtime stays on. That is meant: it is near the limit, and slows the ledger.
- The first draft put the warning in the engine's `Problem`, which the simulator takes for a node that has stopped. It is a field of its own, and the node adds it to the problem.
- The first tests gave the late validator an equal stake. Four of six cases then passed without the fix, because it recorded itself in the blocks that it led.

## The rules in release 0.4.0

A validator sends its commit to the next leader too. One that learns of a final block before it has committed still adds
its commit. For a validator that has missed seven blocks in a row, some leaders wait until that commit comes:

| Wait | At | For | At most |
| --- | --- | --- | --- |
| Short | Every fourth height | Any validator that is linked and alive | 200 ms from when the parent was final |
| Long, from version 4 of the rules | Every eighth height | One that has sent `Late` within 32 blocks. It does so at those heights, if it may sign, its newest block is fresh, and it is in arrears | 1 s from when the block is due |

A validator's **arrears** grow by one for each block that it misses, and fall by seven for each that it attends. It asks once they reach 256, or an eighth of a
`downtime_window` if that is less, so a passing trouble delays no block.

From then on a late validator attends one block in eight, or one in twelve if a minority leaves it out. It must attend one in twenty. That holds within these limits,
past which `validator status` says `TOO LATE TO ATTEND`, or that the node is catching up:

| Limit | With blocks of 1 s | Of 250 ms |
| --- | --- | --- |
| Two round trips to the leaders and two flushes take less than `block_interval` plus a second | A round trip of 1 s | 600 ms |
| It saves a block, with its flush, in less than `block_interval` | A flush of 900 ms | 200 ms |
| A round trip spans under 15 blocks, so that it can fetch faster than they come | | |

A validator that is down, frozen or far behind sends no `Late`, and costs no long wait. A faulty one can force it, and so delay one block in eight by a second.
That wins it no turn: whenever the state shows a validator that has missed seven blocks, every voter allows that height's leader the second, provided that it keeps sending parts.
Such a block counts toward neither the patience nor a leader's record on the bench, unless it is late even so.

A node holds messages for up to eight heights ahead. They take it from fetching blocks back to voting, where a round trip is longer than a block.

A leader gives shards only to validators whose commit is in the newest attendance or has reached it directly, so the last
leader cannot choose its helpers. It takes collectors from all who are not passed over as absent, since a distant region
misses most short blocks. [Downtime](../docs/cross-chain.md) likewise needs the word of leaders with over a third of the power.
