# One schedule of faults, and a random exam

Release 0.1 passed the faults that its exam knew: a validator cut off, 30% frozen, a region cut off. On 150 machines, a cable
between two regions, a one-way cut, wrong clocks and a burst then cost 4 to 30 s each. The simulator could show none of them, so any cure
would have been tuned on runs of 25 to 200 core-hours, and to one more fixed list. The aim was to reproduce those misses on the
unchanged engine first, and then to have a search find the next ones.

## The unchanged engine

This is the engine of `0438178` under the simulator of `767175b`. Figures are the p99 in ms on the worst ledger, from the least to the
most of seeds 1 to 3 and of the regions named. Each command begins with `harbor-lab sim exam`.

| Case | On machines | Simulated | Flags |
| --- | --- | --- | --- |
| A and C lose each other: users in A and B | 2,927 to 6,100 | 2,575 to 4,079 | `--ledgers 6 --cores 1 --phases cable-cut,healed:15s` |
| The same: users in C | 26,239 to 32,000 | 47,871 to 49,407 | |
| That heals: all users | 5,800 to 9,300 | 9,663 to 25,727 | |
| The same cut with one ledger on four cores: A and B | | 1,175 to 1,191 | `--phases cable-cut,healed:15s` |
| The same: C | | 6,495 to 6,527 | |
| B is not heard: users in A and C | 2,751 | 2,223 to 2,383 | `--ledgers 6 --cores 2 --placement far --phases unheard,healed:20s` |
| B is heard again: users in A and C | 4,671 | 1,335 to 2,943 | |
| 30% of clocks are 0.7 s behind | 1,927 | 1,543 to 1,759 | `--phases wrong-clocks,rest,burst:10s --burst 20000 --scale 100` |
| 20,000 tx/s ten seconds later, in C | Blocks stay small | 5,087 to 6,623 | |
| The same burst with no clock touched, in C | | 1,623 to 1,911 | Without `wrong-clocks` |
| Twelve validators lose a quarter of their links | 6,300 | 11,135 to 23,167 | `--validators 12 --phases links-cut` |
| Quill jumps to 50,000 tx/s, in C | 8,300 | 6,719 to 7,807 | `--ledgers 3 --phases burst --scale 100` |
| The same: the other ledgers | | 1,215 to 1,319 | |
| Seven validators on two cores are offered 36,000 tx/s: saved a second | 2,100 | 1,866 to 2,686 | As in `docs/simulator.md` |
| The same: blocks a second | 0.43 | 0.20 to 0.27 | |
| The same: time to a refusal | | 51,711 to 55,295 | |
| Other work fills the machines, in C | | 11,135 to 14,911 | `--phases other-work` |
| Three frozen leaders in a row | | 1,951 to 2,063 | `--placement far --phases leaders-freeze --rate 1000 --scale 10` |
| Blocks of 500 ms, in C | 831 | 835 to 847 | `--block-interval 500ms --cores 1 --scale 20 --phases calm` |
| Blocks of 250 ms | 1,471 | 493 to 735 | `--block-interval 250ms --cores 1 --scale 10 --phases calm:20s` |
| The same with 150 validators and dearer messages; seed 1 only | | 1,375 to 1,471 | Add `--validators 150 --scale 4 --placement far --message-cost 300us` |

Three rows were fitted, so they show that a mechanism exists and do not predict its size. The two cuts between regions hurt the
other users only on busy machines, and six ledgers on one or two cores were chosen from the three settings tried for each. A region's
return on two cores missed 2 s on one seed of three; on one core it gave 9,407 and 15,551 ms on seed 1. Short blocks fail only
with all 150 validators and a message at nine times its usual price.

The random exam fails on 37 of seeds 1 to 100, all by Waits and four also by No mark. No promise of safety broke. A seed took 6.3 s of one
core, and 91% of all transactions had a bound.

## Decisions

**A schedule is lines of text,** since a failure is cut down by deleting lines. It holds only phases and faults. The network stays in flags,
because hosts and the simulator describe theirs differently. Both exams play it. `scenario` and `witness` do not: their faults wait on the
network's state, such as a wiped node's return or an offender's seat, so a format of fixed times would have added code to them.

**Cuts act as under TCP.** The storms' one-way cut leaves the other direction whole, which no connection does once its acknowledgements
stop. The storms keep their model, which is harder on safety, and with it their seeds.

**Prices are those of the released engine.** The old ones were of `5d3b21d`, and came to 34 µs a payment before its bytes. Seven validators on two cores
could not have held 12,000 tx/s at that. [simulated-costs.md](simulated-costs.md) has the new ones.

**Each transaction has its own bound.** One bound for a run must allow for the worst series of faulty leaders. With 30% faulty, four in a row
come once in 120 turns, which would put the bound near 10 s and hide most of the table above. So a transaction is allowed only the
faulty turns that it met. The schedule alone says who is faulty, and the engine cannot earn time by skipping a sound leader.

**No mark is judged against a second run.** The wrong clocks' mark is invisible at 2,000 tx/s, where the next phase is back at 1,353 ms at most. So
the ending has a probe, and a burst has no exact bound. Probing before the faults in the same run would itself teach the engine a size of
block. The second run costs about a third of the time.

**A flush is a step, but a job still runs whole.** Suspending a job at its flush would need a coroutine, and would hang the simulator
whenever another call wants a lock that the job holds. So a flush only takes its turn at the disk, and checks that its job has shown no
new block yet. A planted `Commit` before `Save` is caught by seed 1 at the first block.

## Is the judge fair?

With their faults deleted, 79 of 80 drawn exams passed on the engine of `750a621`. The other had withholders with 23% of the power,
and broke Waits in the probe. It also broke No mark, though neither run had a fault: withholders do harm outside their own turns, and more in one
run than in another. With adversaries, a p90 within the plain bound is therefore no mark now.

At `f1af6e3`, 29 of 80 seeds failed, and each was cut down by deleting faults. Twenty-seven came down to a partial cut, alone or with one other fault.
The other two were the judge's own mistake: two adversaries pick other validators at the founding than the exam had named, so it took cheats for
sound leaders. With that mended, 69 of 70 exams with adversaries and no faults passed, and the one was the withholders' again.

## Cost

A run took 12 s at first. The profile is flat: copying and hashing the padding take a quarter, and real signatures another quarter. Nothing in the
simulator's own code was worth changing, so the exam became smaller: a probe of 8,000 tx/s for 6 s in place of 10,000 for 8, no settling in the second
run, and fewer large networks.
