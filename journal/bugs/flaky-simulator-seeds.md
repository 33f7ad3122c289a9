# Two tests of the simulator that rested on their draws

**Found by.** Known from earlier reading. The simulator is deterministic, so neither test fails now and then on one commit. The risk is that an unrelated change shifts the draws.

## A large block among 16 seeds

**How it showed.** It had not failed. `TestEveryPromiseHoldsOnAFixedSetOfSeeds` wanted one block of 100 KiB or more from 16 seeds, none of which has a heavy load.

**Cause.** Of the 115 seeds up to 128 without a heavy load, 32 reach such a block. So about one reshuffle in 200 would fail the test.

**Fix.** The test wants the same rate from a larger sample: four in 64 runs without a heavy load. It plays further seeds only while it lacks them, and counts each of those once. The first 16 have six today.
Dropping the demand would have left large blocks to the three heavy seeds alone.

| Share of runs that reach a large block | Chance that the old test fails | The new one, at one such block a run |
| --- | --- | --- |
| 28%, as measured | 0.5% | 0.0002% |
| 10% | 19% | 11% |
| 1 in 16 | 36% | 43% |
| 2% | 72% | 96% |

**Test.** With every burst cut to 24 transactions, the new test finds no large block in 64 runs, and fails.

**Cost.** None today, and 48 more runs at worst.

## Seed 2138

Nothing was changed. A crowd breaks Waits in a phase once over 1% of its transactions, and at least two, are late. This is how much longer every wait could be before the first crowd of each seed in `TestRandomExamsPass` did so:

| Seed | 2138 | 2244 | 2256 | 2317 | 2381 | 3521 |
| --- | --- | --- | --- | --- | --- | --- |
| Margin in ms | 621 | 488 | 298 | 1,147 | 992 | 351 |

So 2138 is not the closest today. One missed block costs more than its margin, though, and about one random exam in a hundred [still breaks Waits](../random-exam.md#what-is-left).
Other draws can therefore fail any of the six. That is a fault of the engine which is still open, and the seeds and their bounds stay.
