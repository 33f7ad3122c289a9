# A standby needed up to 6 s to replace a host that heard but was not heard

**Fixed.** Found by the project's own tests, when [one more entry in the genesis](claims-fail-with-many-currencies.md) changed the order of leaders.

**How it showed.** `TestAStandbyTakesOverFromAPrimaryThatHearsAndIsNotHeard` measured 6.2 s, where the manual promises 5. It had passed by the luck of its seed: 11 of 24 seeds failed while the ledger could do without that validator.

**Cause.** [The first fix](mute-host-keeps-shift.md) had a host ask only once a block listed it as absent. A block records the votes for the one before it, so that takes two turns, and the questions take another second.
The shift moved after up to 3.3 s. The new host then sits out two heights, as after any restart, which takes up to 3 s more.

**Fix.** A host on shift always counts only answers. Peers that are 400 ms away or more might answer too late, and a healthy host would lose its shift. So with those the old rule stays.
That bound follows from the beats that a host waits, and is no new setting. The slowest of 80 seeds then took 4.3 s, with or without a ledger that needs the vote.

**Not covered.** On such slow links a takeover is as late as before. One of the 24 seeds had also taken 5.3 s on a ledger that needed the vote: the shift moved after 2.2 s, and the block came only in round 3.
That did not recur in the 80, and the rounds were not traced. All of this ran in the simulator.

**Test.** `TestAStandbyTakesOverFromAnUnheardPrimaryWhoeverLeads` plays ten seeds, and failed before.

**Cost.** A healthy host with a remote signer now asks one peer for its status about twice a second, on each ledger.
