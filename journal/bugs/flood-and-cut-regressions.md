# Two possible regressions under cuts did not show again

Each had been seen in one run: [a flood that met cuts saved half as much as before](../independent-check.md#a-large-set-wrong-clocks-and-full-disks), and [a block trailed its certificate by 3 s](../wide-exam.md#after-the-cures-for-a-cuts-onset).
A model tried to repeat both. **Neither showed, and nothing was changed.**

## The flood

Seven real validators ran on three cores of a busy machine, with `BLOCK_GAP=70ms CUTS="4:C>A,C>B,A>C,B>C" scripts/three-regions.sh bin 7 uneven 30000 12`. The builds took turns. `9dc5812d` is from before the suspected changes.

| Build | Saved of 360,000 | p50, s | p99, s |
| --- | --- | --- | --- |
| `9dc5812d` | All, twice | 12.9, 12.0 | 25.5, 22.3 |
| Today's | All, twice | 14.1, 12.1 | 24.3, 22.4 |

All four audits passed. A node that saved half as fast would have had about twice these waits. The first run's transactions lived only 15 s and its sender was 10 s late, so a small change in the wait could have halved its count.
That is a guess: these runs had one cut and the usual lifetime.

## The late block

`harbor-lab sim exam --phases calm:5s,region-cut` ran with 15 validators and four ledgers on seeds 1 to 3, and with 50 validators on seeds 1 and 2. The regions that stayed connected had a p99 of at most 1,199 ms on their worst ledger, and no gap of over 1,077 ms.

That does not rule it out. It was one block of 13 ledgers on 150 machines, and those were not at hand. The wait in `resolve` was left at 2 s, since no case showed what a shorter one would gain, and it guards thin links against copies. The manual keeps the 4 s.
