# A payment that was accepted around a cut expired

**Found by.** An independent tester (a model). It was what remained after [an earlier cure](../accepted-is-saved.md).

**How it showed.** A flood filled the links, and then a cut parted two regions. Of payments with 10 s to live, 1 to 3 in 140 expired in some simulated seeds. On real processes it was 28 of 86 in one run.
The promise had been narrowed for this, and one test excused what was accepted in its first 10 s.

**Causes.** With a cut of 35 s and lives of 3 to 60 s, the simulator showed that a longer life was no cure. Some payments waited for as long as the cut lasted, while blocks went on. There were five causes.

| Cause | Fix |
| --- | --- |
| Leaders took offers in the order of their arrival, so a far node lost at every full block | Half of a full block goes to what expires first, among those with under 30 s to live |
| A backlog moved only on credit, which it seldom got | With under 30 s to live, a transaction is no backlog |
| A validator that fell behind its carrier sent to leaders whose turns were over, or to nobody | It asks a validator that has kept up to adopt its transactions, and another every three turns |
| A carrier's own clients won the race for its room | What members have accepted has an allowance of its own, and is not refused for its short life |
| A door allowed for three missed blocks, and only just after a full one | It allows for twelve, and 20 s at most. That lasts as long after the last full block or sign of a cut |

| Simulated, with the cut of 35 s | Seeds with a lapse |
| --- | --- |
| Before | 3 of the 4 that were traced, with waits of up to 27 s |
| The first two fixes | 5 of 12 |
| Those, the third and most of the fifth | 2 of 12 |
| All five | 0 of 24 |

[Earlier tries](../draining-a-queue.md#payments-still-expire-at-a-cut) had each taken one or two of these, and had missed the validators that fall behind.

**What no rule can do.** A node answers before it knows the future. Take two runs that are alike until it accepts a transaction. In one all goes well. In the other, the node is then cut off, or the ledger stalls, until after the expiry.
The node acts alike in both, and no block may hold an expired transaction. So it must accept nothing, or let that one expire. [The promise](../../docs/promises.md#fair-turns) keeps that exception. The cure has not been run on real processes.

**Cost.** A full ledger refuses transactions with under 12 s to live, or up to 20 s while its blocks are slow. A sender can jump the queue with a short life, for half of a block at most.
A faulty validator can keep another's door full with valid transactions, as any client could nearly do before.

**Tests.** `TestAFullLedgerSavesWhatItAcceptedJustBeforeACut` was expected to fail. `TestAnOverloadedLedgerSavesWhatItsNodesAccept` no longer excuses any lapse.
Since a full ledger now refuses most of their payments, `TestAFullLedgerSavesWhatItAcceptsThroughALongCut` adds lives of 15 to 30 s. The pool's own tests give their transactions a minute where they gave a second, which is now urgent.
