# Quick blocks among 150 validators

The goal is a p50 of 300 ms and a p99 of 450, among 150 validators in three regions at 2,000 tx/s. [On one machine](giving-way.md#larger-sets-and-cometbft), 50 meet it, and 150 fill its 32 cores.
**With a machine each, 150 reach a p99 of 471 to 527 ms, or 411 to 473 with other TCP settings.** No change to the engine came of this entry, since none that was tried gained reliably.

Each run follows the steps of `scripts/three-regions.sh` on separate hosts, with its round trips, placements and a gap of 70 ms. No stake moved. Every transaction was saved.
Only one freeze, on the second set of machines, was audited, and it passed.

## The floor

Regions A and B together hold a quorum, and are 40 ms apart. Take a user in B whose leader is in C. The payment needs 100 ms to get there, and the block 100 to come back. The votes add at least 40, and the wait for a block up to 70.
Commits go one height at a time, so blocks cannot follow each other faster than one crossing, two flushes and three hops within a region.

## Ten validators on each machine

The first question was whether 150 meet the goal once processors are not short. Fifty had met it with 0.64 cores each, so we took 15 machines with eight Zen 4 cores.

They did not. Two runs gave a p99 of 907 and 1,215 ms, at under four blocks a second, on machines that were a fifth busy. Other tenants delayed an idle core's waking, and leaders took that wait for work.
So we kept the cores awake with a loop of the lowest priority, replaced the five worst machines, and used a plainer disk. These runs of 15 s followed.

| Design | p50, ms | p99, ms | Blocks a second |
| --- | --- | --- | --- |
| Unchanged | 355; 345 | 547; 555 | 7.9; 8.9 |
| A gap of once the work, not three times | 357 | 501 | 9.3 |
| That, and an early prepare is taken to hide three eighths of a cycle, and a block is overdue later | 337 | 479 | 10.1 |
| Those, and a collector sends certificates to its neighbours first | 335 | 535 | 10.1 |
| **The closer spacing:** twice the work, and three eighths hidden | 349 | 509 | 10.1 |
| That, with four threads a node | 335 | 483 | 10.4 |
| No allowance for work | 351; 353 | 515; 511 | 10.8; 10.9 |
| That, with files in memory, which is unsafe | 309 | 447 | 11.9 |

Without the loop, the unchanged code gave a p99 of 519 and the closer spacing 547. In the simulator, with 1% of packets lost, the closer spacing gave 675 and 727 against 591 and 563.
Calling a block overdue later cost rounds on 0.1 cores. So all were dropped.

A log of each vote showed that blocks could follow each other only every 85 ms. A hop within a region took 4 to 7 ms, and signing a commit 4.3 ms, since ten validators shared one tunnel and one disk.
**Wrong guess:** that the leader's spacing was the cause. It was the sharing.

## A machine for each validator

Only separate machines could say what that sharing cost. Each had four Zen 5 cores. A hop now took about 2 ms, and signing 2.2.
The unchanged spacing and the closer one both gave a p50 of 287 ms and a p99 of 421, and keeping cores awake gained nothing.

But those machines had packets of 60,000 bytes, which flatter TCP's first window. So the final code ran on a third set, with packets of 1,500 bytes. Each cell has placements 8, 2 and 101.

| Calm, for 20 s | p50, ms | p99, ms |
| --- | --- | --- |
| `9dc5812d`, large packets, BBR | 297; 287; 269 | 639; 461; 421 |
| Release 0.3.0, small packets, BBR | 727; 727; 727 | 1,263; 1,279; 1,263 |
| **`c2dbb436`, small packets, BBR,** in turn with that | 313; 307; 293 | 489; 527; 471 |
| The same with the closer spacing, two placements | 319; 287 | 699; 477 |
| `c2dbb436` with CUBIC, and no slow start after idle | 299; 285; 283 | 433; 411; 473 |

The 639 came from two bad seconds, whose cause was not found. In placement 2 with BBR, the slowest blocks' outlines took 100 to 150 ms to reach a quorum, where distance explains 40 to 100.
A leader's links are idle until its turn, so TCP's pacing and first window are the likely cause. The last row supports that in two placements of three. It changed two settings at once, and did not run in turn.
In placement 8 the slowest blocks were those of far leaders, which queued behind their parents. There a quorum needs over nine tenths of regions A and B, so any slow host delays it.

| Small packets, BBR | Goal | Result |
| --- | --- | --- |
| The 12 s after the largest freezes as it leads: p99, ms | 1,100 | 1,039; 983; 1,055 |
| Mean cores of a node | 0.16 | 0.119; 0.134; 0.130 |
| The same with its supervisor and signer | | 0.150; 0.171; 0.165 |

On the second set, an idle node of a quick ledger took 0.015 cores against 0.016 for release 0.3.0, in one run each. Its supervisor, which now holds the signer, took 0.010 against 0.005.
In one run the largest validator never started, by a mistake in our script. A quorum then needed the far region, and the p99 was 603 ms.

Beside twelve other loaded ledgers, with the largest validator in the far region, [the quick ledger's p99 is 571 ms](wide-exam.md#after-the-cures-for-a-cuts-onset).

## What could still gain

A commit that need not wait for its parent would let blocks follow each other at any pace. That needs a new safety argument, and was not built. Nor was choosing CUBIC for Harbor's own sockets, which is likely to cost time on links that lose packets.
