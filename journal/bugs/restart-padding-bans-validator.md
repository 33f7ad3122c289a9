# After a restart, a validator filled its own thin uplink with padding, and could be banned for it

**Found by.** An independent tester (a model).

**How it showed.** One of 13 validators ran 13 idle ledgers over an uplink of 2 Mbit/s, and needed 0.55. After one restart the uplink stayed full, and it missed up to 88 blocks in a row. With `downtime_window=60` it was banned.

**Cause.** Until a node had timed its uplink, it sent 288 KiB of padding for that. If the answers took over four blocks, it began again behind the first padding, and ignored their answers. So no trial ever ended.

**Fix.** A trial is waited for while enough of its links stand. Faulty peers can keep their answers, so that wait ends after 32 blocks' time, and doubles. Padding starts at 18 KiB, and grows fourfold only while it [should then leave
within 0.4 s](stall-keeps-link-full.md#padding-after-a-restart). None is sent while [answers queue](../lateness-makes-no-traffic.md). Waiting alone would have left 3.7 MB, or 15 s, on that uplink.

**Tests.** `TestPaddingHoldsUpAThinUplinkOnlyBriefly`, from 1 to 32 ledgers and 5 KB/s to 1 MB/s, `TestPaddingGrowsUntilItShowsTheUplinksRate` and `TestUnansweredTrialsGrowRare` fail without the fix. In the tester's script the validator keeps its seat, and then sends 0.53 Mbit/s.

**Cost.** A fast uplink takes three trials and a third more padding, and is known up to a second later. A first trial that a busy machine holds up for 0.1 s gives a lower rate than before, until loaded blocks correct it.
