# A payment that was accepted just before a cut expires

**Open.** It is what remains of a find by an independent tester (a model). [The rest is cured](accepted-is-saved.md).

**How it shows.** A flood fills the links, and then a cut parts two regions. Of payments with 10 s to live, 1 to 3 in 140 expire in some simulated seeds. On real processes it was 28 of 86 in one run, and 2 of 65 in a later one.
Some also expired in the first seconds of the flood itself, which has not been traced.

**Cause.** A few carriers must pass on all that crosses the cut, over uplinks that were full already. Rounds fail, blocks halve, and riders forward to leaders whose turn is over.
The doors had gone by the old capacity. A payment that was traced got three tries in its 10 s.

**What was tried.** A node that sees a cut allows for six missed blocks, which protects what it accepts from then on. Holding back what a block left out, so that it went first at the next leader, did not help.
[Four more designs](draining-a-queue.md#payments-still-expire-at-a-cut) did not cure it.
Untried: giving riders' transactions a room of their own at the carrier, and sending those near expiry to every coming leader.

**Test.** `TestAFullLedgerSavesWhatItAcceptedJustBeforeACut` plays up to twelve seeds, and is expected to fail.
