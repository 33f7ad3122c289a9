# Old stalls, tried again

Two entries left stalls unexplained or uncured. Both were tried on real processes, on four cores of a busy machine, so at a much smaller size.

## The largest validator is killed

[On a wide network](wide-network.md#not-known) two ledgers once stalled for over 20 s, with the engine from before the rewrite. It did not repeat among seven validators of uneven stake on loopback, with three ledgers at 100 tx/s each.
In three kills, all 18,000 transactions were saved, and the longest gap between blocks was 1.3 s. The validator was back 2.2 s after its restart, also from an empty disk.
The twin that [once caught up late](independent-check.md) was not tried again.

## Thin links

Four validators' peer links shared one pipe of 20 Mbit/s, by `tc`. The API was not limited.

| Offered | Saved | Blocks a second | Longest gap |
| --- | --- | --- | --- |
| 1,000 tx/s for 10 s | All | 1.00 | 1.0 s |
| 6,000 tx/s for 25 s | 15,128 of 150,000. 119,786 were refused | 0.12 | 11.1 s |
| Then 200 tx/s for 10 s | All | 1.00 | 1.0 s |

So [full links](block-window.md) still make a ledger save less than it did under a load that fits. It costs only time: the ledger recovered by itself, and the audit found no violation. Nothing was changed.

## The simulator

Before the rules R5 and R6, 200 fresh random runs (from seed 467332977835648) and 120 random exams (from 6744397731389635) passed. After them, so did 200 runs from 3281408658172008.

Of the exam's seeds 1 to 120, seed 105 then broke Waits: 9 of 335 transactions were late, with 2,931 ms against 2,378. It had passed before. No fault was in force, and every block of that time was of round 0.
An adversary's block took 24 transactions at the start of the probe, and the one-core validators needed the next three for what had piled up. That looks like the [known kind](random-exam.md#what-is-left), and was not traced further.
