# Where the time goes at full size

This is the first table, of release 0.5.0 (`103018a1`). A model ran it once, before any work on 0.6.0, to choose what to speed up. [The next table](where-the-time-goes-on-one-machine.md) follows the first changes.

**The waits are at their floor only up to a tenth of what the machines could carry.** At twice the usual load the largest validators are full. One ledger alone stops with half of every machine idle.

## The run

150 virtual machines of four cores (AMD Zen 3, without AVX-512) each ran 13 ledgers, with a million accounts and a million delegations. Six more sent the load, with Zipf accounts and uneven entry nodes.
Three regions held 44%, 29% and 27% of the power, and were 80, 150 and 200 ms apart. Links were tunnels on the machines' own cores, with packets of 1,500 bytes and BBR.
Each window is 20 to 45 s, without its load's first 5 s. Every receipt was verified, but the audit did not finish in the minute that it had.

## The limits

| Limit | How it was counted |
| --- | --- |
| A p99 wait of 1,238 ms | A forward to the leader, the interval of 1 s, and then the proposal, the prepares and the commits, each sent straight to all. Computing is free |
| 136 ms from a block's stamp to its finality | The same three crossings, for the first 90% of machines |
| About 280,000 tx/s | An estimate. A transaction needs 6.4 µs for its signature, 1.6 for hashing and running, and 5 in the tunnel. 13 idle ledgers take 0.4 of the four cores |

## The table

Times of stages are in ms from the median block's stamp. They cover the 120 machines that were never restarted, since a restart wiped a trace.

| | The main job: 13 × 2,000 | 12 × 4,000, and 2,000 | One ledger at 80,000 | The main job, with 30% frozen |
| --- | --- | --- | --- | --- |
| Saved, tx/s | 26,000 | 50,200 | 41,000 | 26,100 |
| A typical wait, ms | 775 | 1,199 | 12,863 | 1,007 |
| The slowest 1%, on the median ledger | 1,335 | 3,279 | Over 1% unsaved | 2,255 |
| The slowest 1%, on the worst ledger | **1,519** | **5,183** | Over 1% unsaved | **2,943** |
| That, over its limit of 1,238 | 1.2 | 4.2 | | 2.4 |
| **When half, 90% and the last machine** | | | | |
| Had the header | 56, 113, 130 | 120, 160, 273 | 258, 284, 356 | 64, 115, 143 |
| Had the body | 58, 113, 136 | 126, 167, 709 | 259, 284, 375 | 65, 116, 146 |
| Had run it | 61, 117, 215 | 156, 259, 1,145 | 366, 437, 863 | 72, 122, 234 |
| Had a prepare certificate | 117, 162, 192 | 286, 314, 424 | 454, 460, 548 | 218, 244, 297 |
| Had flushed it as final | 177, 224, 327 | 396, 439, 3,508 | 561, 577, 916 | 344, 374, 11,393 |
| The long tail, from 90% to the last | 103 | 3,069 | 339 | 11,019 |
| **The first 90%, mean ms for a block** | | | | |
| Waiting for the header | 63 | 149 | 250 | 92 |
| Waiting for shards | 1 | 4 | 34 | 1 |
| Computing | 4 | 29 | 132 | 9 |
| Flushing and signing | 7 | 12 | 15 | 8 |
| Waiting for prepares | 58 | 118 | 108 | 172 |
| Waiting for commits | 56 | 104 | 85 | 116 |
| **The median machine's four cores** | | | | |
| Computing | 0.85 | 1.39 | 0.95 | 0.96 |
| Sending: the kernel and the tunnel | 0.87 | 1.22 | 0.83 | 0.90 |
| Waiting for the disk | 0.01 | 0.01 | 0.01 | 0.02 |
| Idle | 2.11 | 1.19 | 2.12 | 2.00 |
| Stolen by its host | 0.08 | 0.14 | 0.09 | 0.11 |
| **Why the last were last** | Slower machines. Three, with 1.7 to 1.8 cores stolen, were last in 57% of blocks | Slower machines. Two, with 1.8 to 2.0 stolen, were last in 77% | More work on a slower machine. The largest validator, with 1.1 stolen, was last in 35% | The fault. The frozen ones finished when they thawed |

At 12 × 6,000 and 12 × 9,000 the network saved 48,200 and 53,900 tx/s, with 0.96 and 0.83 cores idle. One ledger held 20,000 with a p99 of 1,415 ms, and 40,000 with 6,335.

## What follows from it

1. **In the main job the machines mostly wait, for distance.** A block takes 189 ms where distance needs 136, and nobody waits for the tail. Nothing is to be gained there.
2. **At twice the load, transactions wait in pools behind the largest validators.** 99% of blocks were final on nine machines in ten within 0.84 s, yet the p99 was 3.3 s. The three largest had only 0.25 to 0.63 cores idle. They led 22% of the blocks, and caused 67% of the backlog's growth. So leading must cost less, and the window must not shrink as cores fill.
3. **One ledger is stopped by serial work.** At 80,000 the busiest machine used 2.2 cores, and over half of a block was still to be run when its proposal came. So the stages must overlap, and each must use several cores.
4. **Half of the busy time is sending.** So there must be fewer and larger messages.
5. **The simulator knew the third, and not the second.** It gave 13 × 4,000 a p99 of 1.38 s. So it must be made honest before it judges a design.

Not run: eight cores, a large state, a region's cut, or another processor.
