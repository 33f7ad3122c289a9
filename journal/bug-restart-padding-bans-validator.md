# After a restart, a validator fills its own thin uplink with padding for minutes, and can be banned for it

**Found by.** An independent tester (a model), whose report this is.

**Kind:** broken promise: an honest validator is punished.

**Promise:** The manual, a validator stays level on a link of 1.2 times what the ledger needs. The manual, a restarted one sits out two blocks.

**Trigger:** one of 13 validators runs 13 idle ledgers over an uplink of 2 Mbit/s with a 1 s queue. It needs 0.55 Mbit/s, and attends every block. It is stopped and started once.

**Expected:** it attends again within seconds.

**Got:** its uplink stays full, and it misses up to 88 blocks in a row. With `downtime_window=60` it is slashed and banned. The flood can end by chance: with a window of 240 it did so after 110 s, without a ban. So a ban needs a short window.

**Cause:** `internal/engine/flow/trial.go` and `uplink.go`. While `proven` is 0, `needsBareTrial` has each node send 12 × 24 KiB of padding. If the answers take over four periods, `trialGap` starts another trial, behind the first one's padding. `onAnswer` then ignores the earlier answers, since `number != u.number`. So no trial concludes, and nothing backs off or looks at what is queued. That is 590 kbit/s for each ledger, or 7.7 Mbit/s for 13. Votes wait behind the padding in the kernel's buffers.

**Suggested fix:** send no padding while an earlier trial's is unanswered, and take late answers. Count an overdue trial as an upper bound on the rate. Start with less padding.

**Repeats:** with 13 ledgers, the uplink was full for over a minute in 2 of 2 runs. With four ledgers at 0.8 to 1 Mbit/s, 2 of 3 runs ended in a ban. Both controls, without the restart, showed no missed block. On a trial build that sends the first padding only once, the validator of 13 ledgers was back within 35 s.

**Open.** `bugs/run restart-padding-bans-validator` shows it, and is expected to fail. No fix has been tried.
