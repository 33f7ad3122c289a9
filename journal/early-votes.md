# Early votes

[Turns](turns.md) left a transaction waiting up to one cycle of about 110 ms for the next block. Early votes were to be kept only if they took a tenth off the wait on real processes.
**Among 50 validators they take 12% off the p50 and 14% off the p99, so they are kept. Among 150 on one machine they lose, and the goal is missed there either way.**
The design without them is `a6faa611`.

## Measurements

Each row is one run of `scripts/three-regions.sh` with `PLACEMENT=8`, at 2,000 tx/s and a gap of 70 ms, on 32 AMD EPYC cores. Runs lasted 14 to 16 s, and the waits leave out the first 3 s.
"Lean" is three collectors, shards of up to 12 KB, and a gap that widens only to the work itself, not to three times that. Those three were not timed apart.

| Validators | Design | p50, ms | p99, ms | Blocks a second | Cores: node | Signer |
| --- | --- | --- | --- | --- | --- | --- |
| 50 | Lean | 309 | 477 | 8.5 | 0.114 | 0.024 |
| 50 | Lean, with early votes | 273 | 409 | 14.0 | 0.141 | 0.042 |
| 150 | As before, while the host withheld 3.6 cores | 895 | 1,519 | 1.5 | 0.089 | 0.013 |
| 150 | Lean | 429 | 731 | 5.1 | 0.091 | 0.020 |
| 150 | Lean, under a profiler | 427 | 771 | | | |
| 150 | Lean, with early votes | 563 | 1,215 | 5.3 | 0.102 | 0.029 |

In the simulator, early votes alone took the far region's p99 from 469 to 395 ms.

What is kept is more careful than "lean", **and has not been timed.** Its shards have 5.4 KB, since a helper on a link of 500 Mbit/s needs 24 ms to send 10 KB to everyone.
Its leader assumes that early votes hide one crossing and none of the work. The timed version assumed that they hide almost half of the whole cycle, and so queued blocks on the full machine.

## Where the time goes

These are medians in ms from a block's stamp, until a quorum has got so far, with a leader in region A.

| Stage | Distance alone | 50, early | 50, not early | 150, not early |
| --- | --- | --- | --- | --- |
| Has the outline | 40 | 44 | 44 | 52 |
| Has the whole block | 40 | 53 | 62 | 81 |
| Has prepared | 40 | 59 | 70 | 96 |
| Is locked | 80 | 102 | 113 | 148 |
| Has saved the block | 120 | 151 | 163 | 222 |
| Region C has saved it | 155 | 184 | 195 | 233 |
| Between two blocks of any leader | 70 | 71 | 111 | 191 |

One machine cannot carry 150 validators at 14 blocks a second: at 0.18 cores each they need 27 of its 32, before the provider, the regions and the load. They also all work at the same moments.
In a profile, signatures took about a quarter of the busy time, and the kernel a third.

## Where it differs from [the design](quick-blocks.md)

| Design | Built | Why |
| --- | --- | --- |
| Three heights early | One | Only commits then wait for the parent, and they take one crossing. Outlines already let the leader go further ahead |
| Two new kinds of vote | A prepare is signed in a domain that is derived from the parent | Statements, certificates and evidence keep their bytes |
| Collectors count early votes | They hold them until the parent is final | No honest node ever makes a certificate on a dead parent |
| The signer stores the final parent | It is shown the parent with each commit | The record keeps its format |

One message, two files and one count of collectors came, and no timer. A quick ledger's parts no longer refer to recent blocks, which costs bytes that were not measured.

## What is left

- Two outlines from one leader are still not slashed. An outline would have to name its parts, go through the signer's record, and wait three heights after a restart.
- Large faults, overload and thin links have not been measured again.
- A bad sector in `voted.early0` or `voted.early1` stops a start. Unlike `voted`, they are not set aside.
- An early prepare does not go through a carrier.
- The signer checks two certificates for each block.
