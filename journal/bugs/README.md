# Bugs

Each file here is listed once. Most are fixed. The manual lists those that are [still open](../../docs/known-issues.md), and those that are [limits by design](../../docs/known-issues.md#limits-by-design).

## Consensus and recovery

- **Lost or restored disks:**
  [emptied-backup-forks-later-ledger](emptied-backup-forks-later-ledger.md), [emptied-folders-fork-later-ledger](emptied-folders-fork-later-ledger.md), [far-standby-never-recovers](far-standby-never-recovers.md),
  [gap-two-lost-disks-fork](gap-two-lost-disks-fork.md), [known-03-restart-behind-a-cut](known-03-restart-behind-a-cut.md), [known-27-wiped-old-set-vouches](known-27-wiped-old-set-vouches.md),
  [lone-node-vote-blocks-new-disks](lone-node-vote-blocks-new-disks.md), [moved-validators-never-resume-consumer](moved-validators-never-resume-consumer.md), [new-disks-in-a-halt-with-votes](new-disks-in-a-halt-with-votes.md), [retired-under-a-lock](retired-under-a-lock.md),
  [old-disks-vouch-for-each-other](old-disks-vouch-for-each-other.md), [read-only-keys-keep-ledger-down](read-only-keys-keep-ledger-down.md), [restart-on-one-link-races-rounds](restart-on-one-link-races-rounds.md), [standby-never-recovers](standby-never-recovers.md),
  [standby-wiped-in-halt](standby-wiped-in-halt.md), [two-restored-backups-fork](two-restored-backups-fork.md), [wiped-founder-sees-twin](wiped-founder-sees-twin.md)
- **Stale answers from a node that was cut off, frozen or slow:**
  [clock-step-on-far-link-never-serves](clock-step-on-far-link-never-serves.md), [handover-leaves-stale-node](handover-leaves-stale-node.md), [paused-node-serves-stale](paused-node-serves-stale.md),
  [replay-greeting-hides-handover](replay-greeting-hides-handover.md), [returning-node-serves-stale](returning-node-serves-stale.md), [slow-clock-hides-slow-link](slow-clock-hides-slow-link.md),
  [slow-link-serves-stale](slow-link-serves-stale.md), [thawed-node-answers-old-state](thawed-node-answers-old-state.md), [thawed-node-believes-wiped-peer](thawed-node-believes-wiped-peer.md),
  [wiped-node-forgets-handover](wiped-node-forgets-handover.md), [wiped-peer-vouches-for-stale-node](wiped-peer-vouches-for-stale-node.md)
- **Peers of releases 0.1 and 0.2:**
  [follower-of-older-peers-stops](follower-of-older-peers-stops.md), [old-peers-vouch-over-slow-link](old-peers-vouch-over-slow-link.md), [older-lock-loses-its-block](older-lock-loses-its-block.md),
  [older-peers-behind-cut-halt-never-ends](older-peers-behind-cut-halt-never-ends.md), [older-replay-hides-handover](older-replay-hides-handover.md), [wiped-node-behind-cut-among-old](wiped-node-behind-cut-among-old.md)
- **Long stalls and halts:**
  [gap-halted-consumer-saves-late](gap-halted-consumer-saves-late.md), [gap-halted-consumer-unreadable](gap-halted-consumer-unreadable.md), [rounds-fill-memory](rounds-fill-memory.md),
  [set-shrinks-node-panics](set-shrinks-node-panics.md), [stake-to-stopped-validators-stalls](stake-to-stopped-validators-stalls.md), [stall-grows-empty-blocks](stall-grows-empty-blocks.md),
  [stall-keeps-full-blocks](stall-keeps-full-blocks.md), [two-wiped-quorum-takes-no-packet](two-wiped-quorum-takes-no-packet.md), [votes-rewrite-needs-room](votes-rewrite-needs-room.md),
  [whale-down-halt-never-ends](whale-down-halt-never-ends.md)
- **Slow or distant validators that did not attend:**
  [distant-validator-banned](distant-validator-banned.md), [far-validator-never-attends](far-validator-never-attends.md), [far-validator-never-rejoins](far-validator-never-rejoins.md),
  [gap-delay-bans-honest-validator](gap-delay-bans-honest-validator.md), [slow-disk-never-attends](slow-disk-never-attends.md)
- **Catching up, and thin links:**
  [catch-up-floods-own-link](catch-up-floods-own-link.md), [follower-never-finds-old-blocks](follower-never-finds-old-blocks.md), [followers-delay-sparing](followers-delay-sparing.md),
  [interrupted-restore-spins](interrupted-restore-spins.md), [overtaken-validator-not-told](overtaken-validator-not-told.md), [standby-validators-lock-out-followers](standby-validators-lock-out-followers.md),
  [strangers-starve-catch-up](strangers-starve-catch-up.md), [thin-link-collapses](thin-link-collapses.md), [thin-link-still-bans](thin-link-still-bans.md)
- **Overload:**
  [accepted-expires-after-cut](accepted-expires-after-cut.md), [known-01-full-machines-collapse](known-01-full-machines-collapse.md), [known-02-skip-storms](known-02-skip-storms.md), [known-04-sudden-load-waits](known-04-sudden-load-waits.md),
  [known-08-full-links-collapse](known-08-full-links-collapse.md), [known-31-delayed-height-strands](known-31-delayed-height-strands.md), [restarts-collapse-1950-nodes](restarts-collapse-1950-nodes.md)
- **Wrong clocks on a node:**
  [allowed-clock-halts-consumer](allowed-clock-halts-consumer.md), [fast-clock-never-corrected](fast-clock-never-corrected.md)
- **Floods, and inputs without a bound:**
  [short-answer-gets-room-of-a-page](short-answer-gets-room-of-a-page.md),
  [answer-decodes-to-gigabytes](answer-decodes-to-gigabytes.md), [api-error-echo-takes-memory](api-error-echo-takes-memory.md), [api-large-frames-take-memory](api-large-frames-take-memory.md),
  [api-metrics-held-by-four-calls](api-metrics-held-by-four-calls.md), [free-undelegations-slow-everyone](free-undelegations-slow-everyone.md), [handshake-flood-outruns-throttle](handshake-flood-outruns-throttle.md),
  [padded-packets-fill-blocks](padded-packets-fill-blocks.md)
- **Backups, reboots and abandoned blocks:**
  [cursor-skips-replaced-block](cursor-skips-replaced-block.md),
  [lone-reboot-in-halt-never-resumes](lone-reboot-in-halt-never-resumes.md),
  [abandoned-release-pays-and-returns](abandoned-release-pays-and-returns.md), [copy-drops-backup-key](copy-drops-backup-key.md), [forget-passes-while-reader-replays](forget-passes-while-reader-replays.md),
  [old-home-without-reboot-forks](old-home-without-reboot-forks.md), [restart-forgets-accepted](restart-forgets-accepted.md), [power-cut-forgets-accepted](power-cut-forgets-accepted.md), [hung-disk-hangs-submit](hung-disk-hangs-submit.md), [signer-cannot-forget](signer-cannot-forget.md),
  [signer-snapshot-before-launch-forks](signer-snapshot-before-launch-forks.md), [snapshot-before-upgrade-forks](snapshot-before-upgrade-forks.md),
  [abandon-blocks-all-arrivals](abandon-blocks-all-arrivals.md), [abandon-bricks-passed-validator](abandon-bricks-passed-validator.md), [abandon-halts-consumers](abandon-halts-consumers.md),
  [abandon-loses-later-transfer](abandon-loses-later-transfer.md), [forget-on-stopped-home-skips-guard](forget-on-stopped-home-skips-guard.md), [forget-provider-restarts-consumers](forget-provider-restarts-consumers.md),
  [founders-snapshot-forks](founders-snapshot-forks.md), [linked-backup-before-move-forks](linked-backup-before-move-forks.md), [linked-backup-forks](linked-backup-forks.md),
  [lost-block-and-reboot-waits-silently](lost-block-and-reboot-waits-silently.md), [lost-block-not-named-while-one-is-down](lost-block-not-named-while-one-is-down.md), [moved-clears-earlier-restore](moved-clears-earlier-restore.md),
  [pre-upgrade-disk-signs-twice](pre-upgrade-disk-signs-twice.md), [rebooted-close-below-saved-block](rebooted-close-below-saved-block.md), [restored-host-lacks-first-state](restored-host-lacks-first-state.md),
  [restored-host-lacks-module](restored-host-lacks-module.md),
  [snapshot-after-moved-escapes-r10](snapshot-after-moved-escapes-r10.md)
- **Quick blocks, and slow links:**
  [far-node-times-uplink-late](far-node-times-uplink-late.md), [far-region-never-times-uplink](far-region-never-times-uplink.md), [short-lives-expire-on-thin-links](short-lives-expire-on-thin-links.md), [unspent-amounts-expire](unspent-amounts-expire.md),
  [early-queue-underrates-uplink](early-queue-underrates-uplink.md), [large-backlog-starves-fresh](large-backlog-starves-fresh.md), [large-urgent-never-taken](large-urgent-never-taken.md),
  [burst-across-a-cut-waits](burst-across-a-cut-waits.md), [flood-and-cut-regressions](flood-and-cut-regressions.md), [frozen-named-after-a-minute](frozen-named-after-a-minute.md),
  [stall-amid-stake-move-unreadable](stall-amid-stake-move-unreadable.md), [starved-start-makes-no-block](starved-start-makes-no-block.md),
  [backlog-passed-by-on-thin-links](backlog-passed-by-on-thin-links.md), [newcomers-expire-accepted](newcomers-expire-accepted.md),
  [blocks-closer-than-gap](blocks-closer-than-gap.md), [cut-after-restart-skews-time](cut-after-restart-skews-time.md), [cut-makes-many-talk](cut-makes-many-talk.md),
  [early-vote-panics-after-set-shrinks](early-vote-panics-after-set-shrinks.md), [far-follower-never-serves](far-follower-never-serves.md), [far-validator-outrun-by-quick-blocks](far-validator-outrun-by-quick-blocks.md),
  [lower-balance-drops-accepted](lower-balance-drops-accepted.md), [mistyped-ledger-accepted](mistyped-ledger-accepted.md), [restart-padding-bans-validator](restart-padding-bans-validator.md),
  [slow-flush-banned-on-quick-ledger](slow-flush-banned-on-quick-ledger.md), [slow-path-never-links](slow-path-never-links.md), [stale-uplink-expires-accepted](stale-uplink-expires-accepted.md),
  [stall-keeps-link-full](stall-keeps-link-full.md), [thin-link-depends-on-leaders](thin-link-depends-on-leaders.md), [wide-gap-skips-honest-leaders](wide-gap-skips-honest-leaders.md)

## Storage

- **Bad sectors and damaged files:**
  [bad-sector-bricks-node](bad-sector-bricks-node.md), [bad-sector-hides-segment](bad-sector-hides-segment.md), [damaged-block-never-refetched](damaged-block-never-refetched.md),
  [mending-drops-what-a-read-error-hid](mending-drops-what-a-read-error-hid.md), [passing-error-stops-ledger](passing-error-stops-ledger.md), [passing-read-error-loses-headers](passing-read-error-loses-headers.md),
  [pruned-bad-sector-never-mended](pruned-bad-sector-never-mended.md), [read-error-amid-pruning-loses-headers](read-error-amid-pruning-loses-headers.md), [read-error-deletes-snapshots](read-error-deletes-snapshots.md),
  [scattered-damage-stops-ledger](scattered-damage-stops-ledger.md)
- **Pruning, full disks and the index:**
  [export-fills-disk](export-fills-disk.md), [fetched-block-called-pruned](fetched-block-called-pruned.md), [full-disk-pruning-loses-certificates](full-disk-pruning-loses-certificates.md),
  [index-after-pruning-never-starts](index-after-pruning-never-starts.md), [index-follower-damaged-first-state](index-follower-damaged-first-state.md), [index-stuck-without-new-blocks](index-stuck-without-new-blocks.md),
  [keep-blocks-cannot-clear-disk](keep-blocks-cannot-clear-disk.md), [known-16-pruned-certificates-lost](known-16-pruned-certificates-lost.md), [pruning-cannot-clear-full-disk](pruning-cannot-clear-full-disk.md)
- **Large states:**
  [download-yields-to-blocks](download-yields-to-blocks.md),
  [download-blocks-engine](download-blocks-engine.md), [free-ledger-fills-disk](free-ledger-fills-disk.md),
  [catch-up-fills-disk](catch-up-fills-disk.md), [follower-evicts-download](follower-evicts-download.md), [recent-ids-page-not-mended](recent-ids-page-not-mended.md)

## Stake and transfers

- **Shared accounts:**
  [invitation-outlives-its-keys](invitation-outlives-its-keys.md)
- **Who pays for downtime:**
  [ban-makes-order-of-reports-matter](ban-makes-order-of-reports-matter.md), [cutoff-in-pause-spares-leavers](cutoff-in-pause-spares-leavers.md), [early-leaver-skips-downtime-slash](early-leaver-skips-downtime-slash.md),
  [halt-moves-outage-start](halt-moves-outage-start.md), [known-09-downtime-lost-at-retirement](known-09-downtime-lost-at-retirement.md), [known-10-downtime-dodged](known-10-downtime-dodged.md),
  [known-23-late-report-after-unjail](known-23-late-report-after-unjail.md), [known-23-leavers-skip-downtime-slash](known-23-leavers-skip-downtime-slash.md), [leaver-pays-for-later-outage](leaver-pays-for-later-outage.md),
  [paused-window-put-off](paused-window-put-off.md), [paused-window-spares-late-leaver](paused-window-spares-late-leaver.md), [raise-under-way-excuses-nothing](raise-under-way-excuses-nothing.md),
  [relapse-after-jail-spares-leavers](relapse-after-jail-spares-leavers.md), [unjailed-before-upgrade-spares-leavers](unjailed-before-upgrade-spares-leavers.md)
- **Evidence and slashes:**
  [evidence-after-halt-too-old](evidence-after-halt-too-old.md), [gap-penalty-exceeds-stake-at-infraction](gap-penalty-exceeds-stake-at-infraction.md),
  [halted-consumer-ignores-double-sign](halted-consumer-ignores-double-sign.md), [outbox-evidence-stranded](outbox-evidence-stranded.md), [retired-ledger-deletes-evidence](retired-ledger-deletes-evidence.md),
  [spare-relay-stuck-on-old-evidence](spare-relay-stuck-on-old-evidence.md)
- **Withdrawals:**
  [all-in-holder-cannot-leave](all-in-holder-cannot-leave.md), [gap-dead-consumer-freezes-unbonding](gap-dead-consumer-freezes-unbonding.md), [gap-stake-paid-without-acknowledgement](gap-stake-paid-without-acknowledgement.md),
  [interval-vote-freezes-withdrawals](interval-vote-freezes-withdrawals.md), [last-validator-traps-delegators](last-validator-traps-delegators.md), [latest-payout-too-early](latest-payout-too-early.md),
  [provider-fee-vote-locks-stake](provider-fee-vote-locks-stake.md), [redelegate-all-refused](redelegate-all-refused.md), [stake-show-too-much-work](stake-show-too-much-work.md)
- **Votes, and retirement by timeout:**
  [gap-relay-outage-ends-consumer](gap-relay-outage-ends-consumer.md), [healthy-consumer-retired](healthy-consumer-retired.md), [ninth-vote-drops-the-first](ninth-vote-drops-the-first.md),
  [vote-by-ignores-older-periods](vote-by-ignores-older-periods.md), [vote-restarts-retirement](vote-restarts-retirement.md), [withdraw-refused-by-margins](withdraw-refused-by-margins.md),
  [withdraw-says-done-but-vote-counts](withdraw-says-done-but-vote-counts.md)
- **Transfers and fees:**
  [bare-packets-hold-back-transfers](bare-packets-hold-back-transfers.md), [fresh-fees-wait-for-backlog](fresh-fees-wait-for-backlog.md), [gap-fee-backlog-takes-longer](gap-fee-backlog-takes-longer.md),
  [known-19-transfer-flood-fails-others](known-19-transfer-flood-fails-others.md), [refused-arrivals-close-the-exit](refused-arrivals-close-the-exit.md), [reserves-miss-old-launches](reserves-miss-old-launches.md),
  [spared-destination-still-fails](spared-destination-still-fails.md)
- **Relays:**
  [new-link-waits-a-block](new-link-waits-a-block.md), [relay-misses-former-validators](relay-misses-former-validators.md), [relay-sticks-to-cut-off-node](relay-sticks-to-cut-off-node.md),
  [spare-relay-never-follows-moves](spare-relay-never-follows-moves.md), [star-halt-needs-hubs-relay](star-halt-needs-hubs-relay.md)
- **Issuers, fee pools and loans:**
  [pause-on-shared-link-costs-blocks](pause-on-shared-link-costs-blocks.md), [stall-freezes-last-exits](stall-freezes-last-exits.md),
  [asset-show-hides-refused-freeze](asset-show-hides-refused-freeze.md), [copy-accrues-while-paused](copy-accrues-while-paused.md), [fee-pool-fills-whole-queue](fee-pool-fills-whole-queue.md),
  [fee-pool-passes-issuers-list](fee-pool-passes-issuers-list.md), [freeze-from-before-upgrade-accrues](freeze-from-before-upgrade-accrues.md), [freeze-waives-vital-splits-releases](freeze-waives-vital-splits-releases.md),
  [frozen-borrower-is-liquidated](frozen-borrower-is-liquidated.md), [frozen-pool-liquidates-all](frozen-pool-liquidates-all.md), [full-state-blocks-freeze-and-key-change](full-state-blocks-freeze-and-key-change.md),
  [old-program-keeps-refusal](old-program-keeps-refusal.md), [pause-refused-by-full-ledger](pause-refused-by-full-ledger.md), [pause-waits-behind-freezes](pause-waits-behind-freezes.md),
  [unpause-stuck-behind-freezes](unpause-stuck-behind-freezes.md), [upgraded-ledger-never-takes-issued](upgraded-ledger-never-takes-issued.md)
- **Proofs and settings:**
  [far-node-takes-no-packet](far-node-takes-no-packet.md), [minority-records-hide-absence](minority-records-hide-absence.md), [old-votes-forgotten](old-votes-forgotten.md),
  [two-outlines-unpunished](two-outlines-unpunished.md),
  [one-liar-drops-evidence](one-liar-drops-evidence.md),
  [evidence-expires-early-after-halt](evidence-expires-early-after-halt.md), [halt-without-provider-answers-nothing](halt-without-provider-answers-nothing.md), [last-handover-hides-double-sign](last-handover-hides-double-sign.md),
  [order-of-proofs-changes-slash](order-of-proofs-changes-slash.md), [outage-retires-healthy-consumer](outage-retires-healthy-consumer.md), [signed-withdrawal-leaves-vote](signed-withdrawal-leaves-vote.md),
  [slower-blocks-eat-retire-slack](slower-blocks-eat-retire-slack.md), [two-motions-stop-provider](two-motions-stop-provider.md), [vote-on-periods-stops-provider](vote-on-periods-stops-provider.md)
- **Transfers after a stall or a forced loss:**
  [search-keeps-void-payments](search-keeps-void-payments.md), [successor-blames-its-lease](successor-blames-its-lease.md),
  [return-unpaid-after-abandon](return-unpaid-after-abandon.md), [repeat-missed-behind-late-transfer](repeat-missed-behind-late-transfer.md),
  [delivered-transfer-reads-returned](delivered-transfer-reads-returned.md), [providers-number-used-twice](providers-number-used-twice.md), [returned-transfer-reads-delivered](returned-transfer-reads-delivered.md),
  [routed-transfer-arrives-twice](routed-transfer-arrives-twice.md), [passed-on-transfer-lost-after-second-fault](passed-on-transfer-lost-after-second-fault.md), [equal-transfer-taken-for-repeat](equal-transfer-taken-for-repeat.md),
  [lost-passage-leaves-books-short](lost-passage-leaves-books-short.md), [retained-fills-state](retained-fills-state.md), [delivered-transfer-refunded-too](delivered-transfer-refunded-too.md), [lost-arrival-reads-delivered](lost-arrival-reads-delivered.md),
  [flood-after-stall-starves-arrivals](flood-after-stall-starves-arrivals.md), [older-reader-paid-twice](older-reader-paid-twice.md), [second-abandon-loses-transfer](second-abandon-loses-transfer.md)

## The end of a ledger

- **Closings, and validators that leave:**
  [clock-warning-leaver-safe](clock-warning-leaver-safe.md), [ended-ledger-never-closes](ended-ledger-never-closes.md), [known-11-unknown-for-ever](known-11-unknown-for-ever.md),
  [last-holder-leaves-with-closings](last-holder-leaves-with-closings.md), [leaver-never-safe-after-forced-takeover](leaver-never-safe-after-forced-takeover.md),
  [leaver-never-safe-after-stayers-failover](leaver-never-safe-after-stayers-failover.md), [leaver-safe-before-closing](leaver-safe-before-closing.md), [leaver-safe-with-unheard-closing](leaver-safe-with-unheard-closing.md),
  [move-after-failover-never-closes](move-after-failover-never-closes.md), [node-started-at-retirement-is-not-told](node-started-at-retirement-is-not-told.md), [private-apis-never-final](private-apis-never-final.md),
  [private-apis-rotation-unknown](private-apis-rotation-unknown.md), [replay-erases-closings](replay-erases-closings.md), [rotated-keys-never-close](rotated-keys-never-close.md),
  [rotation-strands-retired-ledger](rotation-strands-retired-ledger.md), [safe-to-stop-too-early](safe-to-stop-too-early.md), [slot-reuse-strands-late-validator](slot-reuse-strands-late-validator.md),
  [slot-taken-before-closing](slot-taken-before-closing.md), [status-safe-before-new-ledger-starts](status-safe-before-new-ledger-starts.md), [untold-holder-forgets-closings](untold-holder-forgets-closings.md),
  [upgraded-nodes-close-too-early](upgraded-nodes-close-too-early.md)
- **Exports and successors:**
  [approval-trusts-a-file](approval-trusts-a-file.md), [busy-node-fails-export](busy-node-fails-export.md), [export-calls-old-state-final](export-calls-old-state-final.md),
  [failed-over-validators-approve-stale](failed-over-validators-approve-stale.md), [force-for-program-waives-takeover-check](force-for-program-waives-takeover-check.md),
  [forced-takeover-from-height-0](forced-takeover-from-height-0.md), [funded-takeover-cannot-pass](funded-takeover-cannot-pass.md), [gap-successor-drops-saved-payment](gap-successor-drops-saved-payment.md),
  [large-ledger-has-no-successor](large-ledger-has-no-successor.md), [locked-validators-approve-stale](locked-validators-approve-stale.md), [no-export-after-stake-moves](no-export-after-stake-moves.md),
  [no-successor-without-a-block](no-successor-without-a-block.md), [oversized-successor-never-gets-state](oversized-successor-never-gets-state.md), [retired-ledger-moves-under-takeover](retired-ledger-moves-under-takeover.md),
  [second-launch-is-silent-copy](second-launch-is-silent-copy.md), [state-over-1gib-cannot-be-fetched](state-over-1gib-cannot-be-fetched.md), [successor-fee-locks-holders](successor-fee-locks-holders.md),
  [takeover-rolls-version-back](takeover-rolls-version-back.md), [undealt-ledger-has-no-successor](undealt-ledger-has-no-successor.md), [wiped-nodes-confirm-final-export](wiped-nodes-confirm-final-export.md)
- **Reading a retired ledger:**
  [genesis-search-cut-at-5s](genesis-search-cut-at-5s.md), [known-06-retired-receipts-stop-verifying](known-06-retired-receipts-stop-verifying.md),
  [pruned-retired-ledger-refuses-queries](pruned-retired-ledger-refuses-queries.md), [retired-after-restart](retired-after-restart.md), [retired-ledger-unreadable](retired-ledger-unreadable.md),
  [retired-node-forgets-it-is-behind](retired-node-forgets-it-is-behind.md), [retired-node-ignores-tip](retired-node-ignores-tip.md), [rolling-upgrade-keeps-no-tip](rolling-upgrade-keeps-no-tip.md)
- **Which blocks a takeover kept or undid:**
  [history-lists-undone](history-lists-undone.md), [history-lists-what-was-undone-meanwhile](history-lists-what-was-undone-meanwhile.md), [known-30-events-emit-undone-blocks](known-30-events-emit-undone-blocks.md),
  [minority-down-undone-says-succeeded](minority-down-undone-says-succeeded.md), [slow-clock-frozen-node-hides-end](slow-clock-frozen-node-hides-end.md), [slow-clock-undone-says-succeeded](slow-clock-undone-says-succeeded.md),
  [slow-holder-outrun](slow-holder-outrun.md), [ts-calls-undone-payment-expired](ts-calls-undone-payment-expired.md),
  [ts-frozen-first-provider](ts-frozen-first-provider.md), [ts-lineage-on-one-nodes-word](ts-lineage-on-one-nodes-word.md),
  [ts-undone-succeeds-one-provider-node-frozen](ts-undone-succeeds-one-provider-node-frozen.md), [ts-verifies-undone-receipt](ts-verifies-undone-receipt.md), [undone-payment-says-succeeded](undone-payment-says-succeeded.md)
- **Names and ports that passed to another ledger:**
  [first-header-counts-as-growth](first-header-counts-as-growth.md), [follow-never-finds-successor](follow-never-finds-successor.md), [glance-at-reused-port](glance-at-reused-port.md),
  [name-reads-retired-ledger](name-reads-retired-ledger.md), [own-follower-name-reads-retired](own-follower-name-reads-retired.md), [pinned-node-pays-old-currency](pinned-node-pays-old-currency.md),
  [renamed-successor-says-expired](renamed-successor-says-expired.md), [show-expired-at-predecessors-node](show-expired-at-predecessors-node.md),
  [show-expired-past-namesakes-last-blocks](show-expired-past-namesakes-last-blocks.md), [show-expired-while-provider-down](show-expired-while-provider-down.md), [sign-only-guesses-asset](sign-only-guesses-asset.md),
  [ts-follower-by-id-refuses-namesake](ts-follower-by-id-refuses-namesake.md), [ts-never-settles-after-takeover](ts-never-settles-after-takeover.md), [ts-other-ledger-at-the-port](ts-other-ledger-at-the-port.md),
  [vault-cannot-name-predecessor](vault-cannot-name-predecessor.md)
- **Keeping and ending a retired ledger:**
  [load-asks-the-slots-new-ledger](load-asks-the-slots-new-ledger.md), [successor-loses-the-reserve](successor-loses-the-reserve.md), [successors-id-reads-as-nothing](successors-id-reads-as-nothing.md),
  [account-show-hides-retired-keys](account-show-hides-retired-keys.md), [approve-of-nothing-succeeds](approve-of-nothing-succeeds.md), [courier-rekeyed-blocks-closings](courier-rekeyed-blocks-closings.md),
  [damaged-last-state-stays-damaged](damaged-last-state-stays-damaged.md), [early-end-leaves-no-empty-copy](early-end-leaves-no-empty-copy.md), [end-vote-cannot-agree](end-vote-cannot-agree.md),
  [follower-never-serves-after-vote](follower-never-serves-after-vote.md), [frozen-spends-on-successor](frozen-spends-on-successor.md), [large-slot-reuse](large-slot-reuse.md),
  [late-header-bars-successor](late-header-bars-successor.md), [leavers-take-last-state](leavers-take-last-state.md), [new-hosts-lose-retired-ledger](new-hosts-lose-retired-ledger.md),
  [retiring-ledger-false-lag-alert](retiring-ledger-false-lag-alert.md), [reused-slot-ends-old-receipts](reused-slot-ends-old-receipts.md), [second-rotation-drops-closing-key](second-rotation-drops-closing-key.md),
  [signer-pages-for-retired-ledger](signer-pages-for-retired-ledger.md), [successor-drops-block-gap](successor-drops-block-gap.md), [unrebuilt-retired-ledger-unreadable](unrebuilt-retired-ledger-unreadable.md),
  [unrun-ledger-never-ends](unrun-ledger-never-ends.md)

## Clients

- **A transaction's fate:**
  [after-calls-saved-expired](after-calls-saved-expired.md), [expired-send-takes-minutes](expired-send-takes-minutes.md), [fast-clock-pay-hangs](fast-clock-pay-hangs.md),
  [follower-undecided-at-exact-expiry](follower-undecided-at-exact-expiry.md), [go-resend-says-expired](go-resend-says-expired.md), [resend-says-sign-again](resend-says-sign-again.md),
  [ts-halted-refusal-but-held](ts-halted-refusal-but-held.md), [ts-junk-delays-expiry](ts-junk-delays-expiry.md), [ts-refused-but-saved](ts-refused-but-saved.md),
  [ts-refused-resend-pays-twice](ts-refused-resend-pays-twice.md)
- **Events, cursors and history:**
  [events-run-on-at-slow-blocks](events-run-on-at-slow-blocks.md), [follow-quits-when-archive-restarts](follow-quits-when-archive-restarts.md), [follower-quits-after-outage](follower-quits-after-outage.md),
  [history-asks-at-each-page](history-asks-at-each-page.md), [known-13-history-omits-lines](known-13-history-omits-lines.md), [plain-events-need-provider](plain-events-need-provider.md),
  [provider-cursor-skips-deposits](provider-cursor-skips-deposits.md), [quiet-follower-cannot-resume](quiet-follower-cannot-resume.md), [ts-empty-account-reads-everyone](ts-empty-account-reads-everyone.md),
  [ts-events-end-at-stale-node](ts-events-end-at-stale-node.md), [ts-events-end-early-after-restart](ts-events-end-early-after-restart.md), [wrong-clock-events-never-end](wrong-clock-events-never-end.md)
- **Receipts and old sets:**
  [gap-vault-cannot-verify-old-receipt](gap-vault-cannot-verify-old-receipt.md), [known-29-stripped-receipt-verifies](known-29-stripped-receipt-verifies.md), [paid-set-shown-liable](paid-set-shown-liable.md),
  [receipt-added-field-verifies](receipt-added-field-verifies.md), [refresh-keeps-forged-receipt](refresh-keeps-forged-receipt.md), [ts-receipt-from-old-checkpoint](ts-receipt-from-old-checkpoint.md),
  [ts-receipt-loses-bom](ts-receipt-loses-bom.md), [vault-misses-receipt-of-quiet-home](vault-misses-receipt-of-quiet-home.md)
- **Silent nodes, short deadlines and thin links:**
  [go-stuck-below-27kb](go-stuck-below-27kb.md), [junk-holds-follower](junk-holds-follower.md), [query-hides-why-nodes-cannot-answer](query-hides-why-nodes-cannot-answer.md),
  [short-deadline-needs-provider](short-deadline-needs-provider.md), [short-deadline-spent-on-frozen-provider](short-deadline-spent-on-frozen-provider.md),
  [short-deadline-stuck-at-first-deposit](short-deadline-stuck-at-first-deposit.md), [slow-blocks-unusable-without-provider](slow-blocks-unusable-without-provider.md),
  [thin-link-reader-stuck-for-good](thin-link-reader-stuck-for-good.md), [thinner-link-still-stuck](thinner-link-still-stuck.md), [ts-hangs-on-half-answer](ts-hangs-on-half-answer.md),
  [ts-provider-liar-keeps-turn](ts-provider-liar-keeps-turn.md), [ts-thin-link-reader-stuck](ts-thin-link-reader-stuck.md)
- **Following validators that move:**
  [follower-home-never-learns-moves](follower-home-never-learns-moves.md), [go-client-keeps-its-urls](go-client-keeps-its-urls.md), [go-merge-never-follows](go-merge-never-follows.md),
  [merge-moves-profile-back](merge-moves-profile-back.md), [merge-undoes-fresh-network-file](merge-undoes-fresh-network-file.md), [short-runs-never-follow](short-runs-never-follow.md),
  [ts-client-keeps-its-urls](ts-client-keeps-its-urls.md), [ts-dies-of-published-address](ts-dies-of-published-address.md), [ts-profile-loses-ports-and-currency](ts-profile-loses-ports-and-currency.md)
- **Batches that paid twice, stuck or misreported:**
  [batch-repeats-old-failure](batch-repeats-old-failure.md),
  [batch-cut-copy-pays-twice](batch-cut-copy-pays-twice.md), [batch-ignores-fee-credit](batch-ignores-fee-credit.md), [batch-ignores-first-state-takeover](batch-ignores-first-state-takeover.md),
  [batch-linked-folder-pays-twice](batch-linked-folder-pays-twice.md), [batch-lists-unchecked-rows-as-paid](batch-lists-unchecked-rows-as-paid.md), [batch-lost-journal-pays-twice](batch-lost-journal-pays-twice.md),
  [batch-pays-twice-on-copy](batch-pays-twice-on-copy.md), [batch-pays-twice-on-guessed-asset](batch-pays-twice-on-guessed-asset.md), [batch-refused-row-blocks-rest](batch-refused-row-blocks-rest.md),
  [batch-relinked-file-pays-twice](batch-relinked-file-pays-twice.md), [batch-stuck-after-fast-clock](batch-stuck-after-fast-clock.md), [batch-stuck-after-takeover](batch-stuck-after-takeover.md),
  [batch-unchecked-with-provider-up](batch-unchecked-with-provider-up.md), [batch-waits-for-other-ledger](batch-waits-for-other-ledger.md), [copy-pays-undone-rows](copy-pays-undone-rows.md),
  [ctrl-c-batch-says-none-paid](ctrl-c-batch-says-none-paid.md), [damaged-label-hides-batch](damaged-label-hides-batch.md), [finished-batch-leaves-marker](finished-batch-leaves-marker.md),
  [gap-changed-batch-pays-twice](gap-changed-batch-pays-twice.md), [grandparent-export-pays-twice](grandparent-export-pays-twice.md), [overlap-advice-leaves-row-unpaid](overlap-advice-leaves-row-unpaid.md),
  [refused-batch-counts-as-partly-paid](refused-batch-counts-as-partly-paid.md), [suspended-batch-says-undone-paid](suspended-batch-says-undone-paid.md), [two-runs-race-for-a-marker](two-runs-race-for-a-marker.md),
  [upgrade-strands-unfinished-batch](upgrade-strands-unfinished-batch.md)
- **Tables and flags that were misread:**
  [batch-currency-word-pays-other-number](batch-currency-word-pays-other-number.md), [batch-ditto-marks-drop-rows](batch-ditto-marks-drop-rows.md), [batch-pays-balance-column](batch-pays-balance-column.md),
  [batch-pays-gross-beside-netamount](batch-pays-gross-beside-netamount.md), [batch-stray-comma-pays-other-number](batch-stray-comma-pays-other-number.md), [empty-after-pays-anyway](empty-after-pays-anyway.md),
  [flag-slips-pay-or-drop](flag-slips-pay-or-drop.md), [sheets-currency-gaps](sheets-currency-gaps.md)
- **The explorer:**
  [explorer-activity-of-missing-blocks](explorer-activity-of-missing-blocks.md), [explorer-activity-rows](explorer-activity-rows.md), [explorer-calls-dead-validator-back](explorer-calls-dead-validator-back.md),
  [explorer-counts-all-updates-missing](explorer-counts-all-updates-missing.md), [explorer-hides-unread-currencies](explorer-hides-unread-currencies.md), [explorer-search-denies-pruned](explorer-search-denies-pruned.md),
  [explorer-shows-memo-as-account](explorer-shows-memo-as-account.md), [known-25-naming-the-down](known-25-naming-the-down.md)
- **Statements, batches and the TypeScript client:**
  [booked-pay-hides-later-payment](booked-pay-hides-later-payment.md), [both-homes-refused](both-homes-refused.md), [preview-misses-already-done](preview-misses-already-done.md),
  [two-homes-asset-spelling-pays-twice](two-homes-asset-spelling-pays-twice.md),
  [batch-calls-void-row-paid](batch-calls-void-row-paid.md), [cut-off-holder-confirms-void-row](cut-off-holder-confirms-void-row.md), [old-batch-fails-at-late-follower](old-batch-fails-at-late-follower.md),
  [future-search-since-pays-twice](future-search-since-pays-twice.md), [since-needs-unrelated-predecessor](since-needs-unrelated-predecessor.md), [slow-reader-gets-no-events](slow-reader-gets-no-events.md),
  [two-homes-pay-batch-twice](two-homes-pay-batch-twice.md),
  [batch-stops-with-fast-clock](batch-stops-with-fast-clock.md), [batch-hangs-on-stopped-ledger](batch-hangs-on-stopped-ledger.md), [ts-failed-says-sign-afresh](ts-failed-says-sign-afresh.md),
  [ts-follower-falls-behind-deposits](ts-follower-falls-behind-deposits.md), [session-over-before-it-is-valid](session-over-before-it-is-valid.md), [kept-search-counts-unchecked](kept-search-counts-unchecked.md), [ts-odd-patience-fails-calls](ts-odd-patience-fails-calls.md),
  [balance-mixes-two-blocks](balance-mixes-two-blocks.md), [batch-refused-after-takeover](batch-refused-after-takeover.md), [batch-stalls-behind-nginx](batch-stalls-behind-nginx.md),
  [batch-stops-at-builders-check](batch-stops-at-builders-check.md), [batch-with-commission-pays-twice](batch-with-commission-pays-twice.md), [commands-mislead-in-small-ways](commands-mislead-in-small-ways.md),
  [delivered-goes-back-in-flight](delivered-goes-back-in-flight.md), [delivered-reverts-after-vote](delivered-reverts-after-vote.md), [denied-headers-cut-statement-short](denied-headers-cut-statement-short.md),
  [false-fee-fails-payments](false-fee-fails-payments.md), [fee-liar-stalls](fee-liar-stalls.md), [follow-silent-at-cut-off-node](follow-silent-at-cut-off-node.md),
  [follow-takes-future-cursor](follow-takes-future-cursor.md), [liars-pose-as-old-nodes](liars-pose-as-old-nodes.md), [look-ups-crawl-on-quick-ledger](look-ups-crawl-on-quick-ledger.md),
  [old-client-misreads-quick-ledger](old-client-misreads-quick-ledger.md), [old-client-misstates-debt](old-client-misstates-debt.md), [one-node-holds-readers-back](one-node-holds-readers-back.md),
  [restored-home-pays-batch-twice](restored-home-pays-batch-twice.md), [search-since-day-pays-twice](search-since-day-pays-twice.md), [sender-calls-undone-payment-saved](sender-calls-undone-payment-saved.md),
  [statement-skips-predecessor](statement-skips-predecessor.md), [table-decimals-pay-a-hundredth](table-decimals-pay-a-hundredth.md), [ts-answer-kills-program](ts-answer-kills-program.md),
  [ts-chained-sends-leak](ts-chained-sends-leak.md), [ts-delivered-called-never-left](ts-delivered-called-never-left.md), [ts-events-fall-behind-quick-ledger](ts-events-fall-behind-quick-ledger.md),
  [ts-expired-for-saved-bytes](ts-expired-for-saved-bytes.md), [ts-follower-silent-at-cut-off-node](ts-follower-silent-at-cut-off-node.md), [ts-forged-header-fails-read](ts-forged-header-fails-read.md),
  [ts-liar-stretches-expiry-proof](ts-liar-stretches-expiry-proof.md), [ts-login-fails-in-browser](ts-login-fails-in-browser.md), [ts-module-fetch-gives-up-at-once](ts-module-fetch-gives-up-at-once.md),
  [ts-name-skips-predecessor](ts-name-skips-predecessor.md), [ts-refused-behind-balancer](ts-refused-behind-balancer.md), [undone-transfer-stays-in-flight](undone-transfer-stays-in-flight.md),
  [until-skips-predecessor](until-skips-predecessor.md), [upgrade-rewrites-old-arguments](upgrade-rewrites-old-arguments.md)
- **Keys, proposals and previews:**
  [change-brings-removed-key-back](change-brings-removed-key-back.md), [copy-counts-funds-abroad](copy-counts-funds-abroad.md), [copy-opens-account-for-removed-key](copy-opens-account-for-removed-key.md),
  [copy-strands-shared-accounts](copy-strands-shared-accounts.md), [first-key-cannot-propose-or-cosign](first-key-cannot-propose-or-cosign.md), [first-state-takes-any-account](first-state-takes-any-account.md),
  [frozen-account-pays-for-others](frozen-account-pays-for-others.md), [guards-use-up-the-reserve](guards-use-up-the-reserve.md), [officer-vetoes-own-removal](officer-vetoes-own-removal.md),
  [passkey-needs-no-pin-or-site](passkey-needs-no-pin-or-site.md), [preview-misstates-work-and-fee](preview-misstates-work-and-fee.md), [preview-of-saved-would-succeed](preview-of-saved-would-succeed.md),
  [preview-passes-unsigned-payer](preview-passes-unsigned-payer.md), [rekeyed-officer-cannot-approve](rekeyed-officer-cannot-approve.md), [session-key-fails-quorums-payment](session-key-fails-quorums-payment.md),
  [shared-issuer-can-never-open](shared-issuer-can-never-open.md), [stripped-signature-fails-payment](stripped-signature-fails-payment.md), [tried-proposal-is-stuck](tried-proposal-is-stuck.md)
- **The explorer's answers:**
  [explorer-misnames-officers](explorer-misnames-officers.md),
  [explorer-loses-displaced-ledger](explorer-loses-displaced-ledger.md),
  [explorer-blind-behind-nginx](explorer-blind-behind-nginx.md), [explorer-calls-retiring-retired](explorer-calls-retiring-retired.md), [explorer-counts-credit-as-funds](explorer-counts-credit-as-funds.md),
  [explorer-ignores-decimals](explorer-ignores-decimals.md), [explorer-keys-hides-down-ledger](explorer-keys-hides-down-ledger.md), [explorer-undone-shown-as-succeeded](explorer-undone-shown-as-succeeded.md)

## Builders' applications

- **Signing something other than what was given:**
  [builder-capitals-skip-probe](builder-capitals-skip-probe.md), [builder-pads-array-of-strict-items](builder-pads-array-of-strict-items.md), [builder-pads-array-under-a-rule](builder-pads-array-under-a-rule.md),
  [builder-signs-other-than-given](builder-signs-other-than-given.md), [custom-json-signs-other-amount](custom-json-signs-other-amount.md), [default-passes-for-count](default-passes-for-count.md),
  [encoded-form-signs-defaults](encoded-form-signs-defaults.md), [false-description](false-description.md), [namesake-application-signs-wrong-body](namesake-application-signs-wrong-body.md),
  [sound-lists-refused](sound-lists-refused.md), [ts-mint-misorders-attributes](ts-mint-misorders-attributes.md)
- **Code that loops, recurses or crashes:**
  [deep-tx-kills-replay](deep-tx-kills-replay.md), [expired-tx-kills-again](expired-tx-kills-again.md), [known-07-looping-query-hangs-reads](known-07-looping-query-hangs-reads.md),
  [one-argument-makes-block-unreadable](one-argument-makes-block-unreadable.md), [read-of-saved-tx-kills-nodes](read-of-saved-tx-kills-nodes.md), [recursive-handler-kills-nodes](recursive-handler-kills-nodes.md),
  [recursive-query-kills-ledger](recursive-query-kills-ledger.md), [slow-builder-query-starves-reads](slow-builder-query-starves-reads.md)
- **Declarations and versions:**
  [check-skipped-for-pointer-arguments](check-skipped-for-pointer-arguments.md), [dropped-mark-stops-upgrade](dropped-mark-stops-upgrade.md), [freeing-funds-ignores-version](freeing-funds-ignores-version.md),
  [fund-takes-applications-keyless-account](fund-takes-applications-keyless-account.md), [old-program-verifies-wrong-answer](old-program-verifies-wrong-answer.md), [pay-since-breaks-provider](pay-since-breaks-provider.md),
  [twin-collections-unnoticed](twin-collections-unnoticed.md)
- **Modules and arguments:**
  [long-set-up-never-previews](long-set-up-never-previews.md), [looping-previews-block-set-up](looping-previews-block-set-up.md), [runaway-undoes-set-up](runaway-undoes-set-up.md),
  [lazy-table-refused-for-ever](lazy-table-refused-for-ever.md), [slow-handler-passes-trial](slow-handler-passes-trial.md),
  [busy-node-repeats-crashing-trial](busy-node-repeats-crashing-trial.md),
  [module-named-guard-outgrows-limit](module-named-guard-outgrows-limit.md),
  [costly-sender-shuts-out-others](costly-sender-shuts-out-others.md), [module-standstill-says-not-frozen](module-standstill-says-not-frozen.md), [old-module-stops-at-rules-6](old-module-stops-at-rules-6.md),
  [borrowed-collection-shares-keys](borrowed-collection-shares-keys.md), [custom-string-signs-two-ways](custom-string-signs-two-ways.md), [damaged-module-stays-damaged](damaged-module-stays-damaged.md),
  [deletes-take-gigabytes](deletes-take-gigabytes.md), [former-owner-changes-module](former-owner-changes-module.md), [module-checkmove-cannot-ask-isharbors](module-checkmove-cannot-ask-isharbors.md),
  [module-fills-disk](module-fills-disk.md), [module-json-bloats-blocks](module-json-bloats-blocks.md), [module-reads-empty-bank](module-reads-empty-bank.md),
  [native-handler-stops-ledger](native-handler-stops-ledger.md), [other-form-swaps-arguments](other-form-swaps-arguments.md), [slow-module-bans-slower-validator](slow-module-bans-slower-validator.md),
  [unnamed-escrow-takes-payments](unnamed-escrow-takes-payments.md), [upgrades-leak-modules](upgrades-leak-modules.md), [wide-frames-kill-nodes](wide-frames-kill-nodes.md),
  [work-overload-expires-accepted](work-overload-expires-accepted.md)

## Operating

- **Keys, rotation and failover:**
  [rotation-races-its-own-restart](rotation-races-its-own-restart.md), [signer-revives-spent-key](signer-revives-spent-key.md), [signer-undoes-operators-key](signer-undoes-operators-key.md), [replaced-key-unguarded](replaced-key-unguarded.md),
  [abandoned-failover-kills-network](abandoned-failover-kills-network.md), [damaged-signing-key](damaged-signing-key.md), [failed-rotations-hide-restored-key](failed-rotations-hide-restored-key.md),
  [failover-beside-live-host-stops-provider](failover-beside-live-host-stops-provider.md), [failover-guard-has-gaps](failover-guard-has-gaps.md), [failover-publishes-private-api](failover-publishes-private-api.md),
  [gap-lost-signing-key-stops-ledger](gap-lost-signing-key-stops-ledger.md), [lost-key-rotation-kills-network](lost-key-rotation-kills-network.md), [move-after-failover-never-resumes](move-after-failover-never-resumes.md),
  [prepared-key-not-kept](prepared-key-not-kept.md), [retired-key-stops-validator](retired-key-stops-validator.md), [root-rotation-bricks-validator](root-rotation-bricks-validator.md),
  [rotation-ignores-unstarted-ledger](rotation-ignores-unstarted-ledger.md), [second-rotation-false-key-alarm](second-rotation-false-key-alarm.md), [unregistered-key-not-kept](unregistered-key-not-kept.md),
  [wrong-key-not-reported](wrong-key-not-reported.md)
- **Moving, and addresses:**
  [moved-fails-on-reused-slot](moved-fails-on-reused-slot.md), [backup-brings-its-hold](backup-brings-its-hold.md), [killed-command-leaves-hold](killed-command-leaves-hold.md), [replaced-signer-skips-readers](replaced-signer-skips-readers.md),
  [command-ends-operators-hold](command-ends-operators-hold.md), [forget-skips-unmet-consumer](forget-skips-unmet-consumer.md),
  [bad-api-address-bricks-validators](bad-api-address-bricks-validators.md), [dead-first-resolver-cuts-off](dead-first-resolver-cuts-off.md), [failed-move-cuts-relay-of-spared](failed-move-cuts-relay-of-spared.md),
  [large-validator-cannot-move](large-validator-cannot-move.md), [move-collides-with-own-ports](move-collides-with-own-ports.md), [moved-validators-strand-halted-consumer](moved-validators-strand-halted-consumer.md),
  [needed-validator-cannot-move](needed-validator-cannot-move.md), [restore-leaves-api-at-dead-host](restore-leaves-api-at-dead-host.md)
- **Restarts, upgrades and rollbacks:**
  [canary-restart-spreads-at-crash](canary-restart-spreads-at-crash.md), [failed-restart-spreads-at-crash](failed-restart-spreads-at-crash.md), [known-12-minority-keeps-old-rules](known-12-minority-keeps-old-rules.md),
  [later-release-snapshots-deleted](later-release-snapshots-deleted.md), [overwritten-rollback-destroys-state](overwritten-rollback-destroys-state.md), [planned-restart-skips-programs](planned-restart-skips-programs.md),
  [release-moves-spared-node](release-moves-spared-node.md), [release-starts-on-old-folder](release-starts-on-old-folder.md), [restart-now-drops-plan](restart-now-drops-plan.md),
  [restart-stops-at-dead-node](restart-stops-at-dead-node.md), [retried-restart-idles-next-node](retried-restart-idles-next-node.md), [retried-restart-kills-next-node](retried-restart-kills-next-node.md),
  [rollback-of-held-node-destroys-state](rollback-of-held-node-destroys-state.md), [rollback-passes-held-consumer](rollback-passes-held-consumer.md), [upgrade-vote-passes-spared-node](upgrade-vote-passes-spared-node.md)
- **Checkpoints and profiles:**
  [altered-checkpoint-stops-provider](altered-checkpoint-stops-provider.md), [checkpoint-renewed-at-founding-pace](checkpoint-renewed-at-founding-pace.md),
  [consent-dates-checkpoint-in-future](consent-dates-checkpoint-in-future.md), [consent-never-renews-unsupervised-home](consent-never-renews-unsupervised-home.md), [damaged-profile-unnoticed](damaged-profile-unnoticed.md),
  [false-history-undoes-join](false-history-undoes-join.md), [follower-trust-never-grows](follower-trust-never-grows.md), [known-05-old-validator-follows-fork](known-05-old-validator-follows-fork.md),
  [lone-validator-doubts-for-ever](lone-validator-doubts-for-ever.md), [mended-profile-is-damaged-again](mended-profile-is-damaged-again.md), [running-node-keeps-old-trust](running-node-keeps-old-trust.md),
  [save-undoes-join](save-undoes-join.md), [standby-outlives-its-trust](standby-outlives-its-trust.md), [standstill-strands-wiped-validator](standstill-strands-wiped-validator.md), [trust-never-grows](trust-never-grows.md),
  [ts-follower-outlives-checkpoint](ts-follower-outlives-checkpoint.md), [unseated-validator-outlives-trust](unseated-validator-outlives-trust.md), [write-back-undoes-join](write-back-undoes-join.md)
- **Hangs, and missing warnings:**
  [approve-hangs-on-frozen-supervisor](approve-hangs-on-frozen-supervisor.md), [false-first-state-delays-start](false-first-state-delays-start.md), [hold-hangs-on-wrapper](hold-hangs-on-wrapper.md),
  [no-alert-after-reboot](no-alert-after-reboot.md), [no-downtime-warning](no-downtime-warning.md), [restored-pruner-starts-no-ledger](restored-pruner-starts-no-ledger.md),
  [slow-first-state-hangs-supervisor](slow-first-state-hangs-supervisor.md), [status-wait-matches-text](status-wait-matches-text.md), [unread-provider-has-no-alert](unread-provider-has-no-alert.md)
- **Restarts and upgrades:**
  [moved-advice-fails-with-signer](moved-advice-fails-with-signer.md), [overlap-advice-pays-twice](overlap-advice-pays-twice.md), [settled-pay-counts-for-two-rows](settled-pay-counts-for-two-rows.md),
  [status-wait-gives-up](status-wait-gives-up.md),
  [answer-from-before-the-end](answer-from-before-the-end.md), [bad-sector-hides-later-blocks](bad-sector-hides-later-blocks.md), [claims-fail-with-many-currencies](claims-fail-with-many-currencies.md),
  [commission-to-stakers-locks-deposits](commission-to-stakers-locks-deposits.md), [cut-handshake-hangs](cut-handshake-hangs.md), [deferred-pay-paid-twice](deferred-pay-paid-twice.md),
  [early-stamp-takes-turns](early-stamp-takes-turns.md), [faulty-callers-fill-carrier](faulty-callers-fill-carrier.md), [follower-past-end-gives-no-history](follower-past-end-gives-no-history.md),
  [founder-forks-though-reached](founder-forks-though-reached.md), [half-sent-requests-delay-neighbours](half-sent-requests-delay-neighbours.md), [halted-name-answers-nothing](halted-name-answers-nothing.md),
  [hostile-node-after-lost-record](hostile-node-after-lost-record.md), [issuer-wins-example-auction](issuer-wins-example-auction.md), [large-launch-takes-minutes](large-launch-takes-minutes.md),
  [late-behind-a-cut-banned](late-behind-a-cut-banned.md), [late-block-hides-takeover](late-block-hides-takeover.md), [left-out-leader-loses-turn](left-out-leader-loses-turn.md),
  [many-addresses-take-strangers-places](many-addresses-take-strangers-places.md), [misled-profile-keeps-false-block](misled-profile-keeps-false-block.md), [mute-host-noticed-late](mute-host-noticed-late.md),
  [name-returns-skips-deposits](name-returns-skips-deposits.md), [old-cut-lengthens-waits](old-cut-lengthens-waits.md), [one-payment-counts-for-two-rows](one-payment-counts-for-two-rows.md),
  [pool-frozen-before-upgrade](pool-frozen-before-upgrade.md), [read-error-hides-block](read-error-hides-block.md), [restarts-slow-full-machine](restarts-slow-full-machine.md),
  [long-waits-near-capacity](long-waits-near-capacity.md),
  [returned-validator-called-down](returned-validator-called-down.md), [small-bids-outlast-their-life](small-bids-outlast-their-life.md), [sound-homes-wait](sound-homes-wait.md),
  [strangers-cut-host-from-signer](strangers-cut-host-from-signer.md), [two-dead-resolvers-fail-commands](two-dead-resolvers-fail-commands.md), [uncovered-bids-drain-one-a-block](uncovered-bids-drain-one-a-block.md),
  [unread-original-forks](unread-original-forks.md), [vote-gives-up-locked-block](vote-gives-up-locked-block.md), [withheld-interest-stays](withheld-interest-stays.md),
  [approve-passes-old-program](approve-passes-old-program.md), [empty-list-flag-means-all](empty-list-flag-means-all.md), [going-back-leaves-rebuilt-programs](going-back-leaves-rebuilt-programs.md),
  [latecomer-restart-never-upgrades](latecomer-restart-never-upgrades.md), [register-ignores-records-stake](register-ignores-records-stake.md), [restart-checks-no-configuration](restart-checks-no-configuration.md),
  [restart-starts-held-nodes](restart-starts-held-nodes.md), [unjail-as-advised-fails](unjail-as-advised-fails.md), [update-api-publishes-dead-address](update-api-publishes-dead-address.md),
  [upgrade-settings-stop-old-release](upgrade-settings-stop-old-release.md)
- **Confinement, secrets and containers:**
  [confined-reads-closes-old-program](confined-reads-closes-old-program.md), [secrets-still-printed](secrets-still-printed.md),
  [confined-index-large-first-state](confined-index-large-first-state.md), [confined-index-needs-tmp](confined-index-needs-tmp.md), [confined-memory-not-bounded](confined-memory-not-bounded.md),
  [confined-node-erases-log](confined-node-erases-log.md), [confined-node-reads-terminal](confined-node-reads-terminal.md), [confined-reads-opens-keys](confined-reads-opens-keys.md),
  [group-mode-stops-start](group-mode-stops-start.md), [launch-and-approve-need-tmp](launch-and-approve-need-tmp.md), [new-group-after-kill-stops-network](new-group-after-kill-stops-network.md),
  [restart-passes-unconfinable-program](restart-passes-unconfinable-program.md), [unconfinable-host-runs-module](unconfinable-host-runs-module.md), [url-name-printed](url-name-printed.md),
  [wrong-file-prints-private-key](wrong-file-prints-private-key.md)
- **Standbys and remote signers:**
  [unlinked-standbys-take-over-slowly](unlinked-standbys-take-over-slowly.md), [takeover-waits-for-checkpoint](takeover-waits-for-checkpoint.md),
  [frozen-supervisor-keeps-node-linked](frozen-supervisor-keeps-node-linked.md), [standbys-lack-voted-block](standbys-lack-voted-block.md),
  [crashing-host-wait-never-doubles](crashing-host-wait-never-doubles.md), [cut-off-hosts-keep-shift](cut-off-hosts-keep-shift.md), [export-blocks-failover](export-blocks-failover.md),
  [frozen-supervisor-hangs-commands](frozen-supervisor-hangs-commands.md), [host-backup-from-before-signer](host-backup-from-before-signer.md), [hung-disk-keeps-shift](hung-disk-keeps-shift.md),
  [mute-host-keeps-shift](mute-host-keeps-shift.md), [remote-signer-loses-damaged-key](remote-signer-loses-damaged-key.md), [remote-signers-cannot-resume](remote-signers-cannot-resume.md),
  [replaced-hosts-serve-stale](replaced-hosts-serve-stale.md), [restarted-signer-misses-dead-hosts](restarted-signer-misses-dead-hosts.md), [shift-drops-waiting-payment](shift-drops-waiting-payment.md),
  [standbys-lock-out-first-hosts](standbys-lock-out-first-hosts.md)

## The checks themselves

- **The audit:**
  [audit-counts-idle-votes](audit-counts-idle-votes.md), [audit-misses-late-penalty](audit-misses-late-penalty.md), [audit-misses-votes-on-terms](audit-misses-votes-on-terms.md),
  [audit-waits-for-later-sweeps](audit-waits-for-later-sweeps.md),
  [audit-cannot-use-archive-follower](audit-cannot-use-archive-follower.md),
  [audit-accuses-excused-own-window](audit-accuses-excused-own-window.md), [audit-accuses-lagging-entry](audit-accuses-lagging-entry.md), [audit-accuses-reused-slot](audit-accuses-reused-slot.md),
  [audit-accuses-waiting-raise](audit-accuses-waiting-raise.md), [audit-counts-lost-votes](audit-counts-lost-votes.md), [audit-lax-on-own-downtime](audit-lax-on-own-downtime.md),
  [audit-misses-forgotten-excuse](audit-misses-forgotten-excuse.md), [audit-misses-unrelayed-evidence](audit-misses-unrelayed-evidence.md), [audit-passes-rolled-back-consumer](audit-passes-rolled-back-consumer.md),
  [audit-skips-later-validators](audit-skips-later-validators.md)
- **The witness, and scripts:**
  [one-machine-stake-refused](one-machine-stake-refused.md), [witness-accuses-join-and-leave](witness-accuses-join-and-leave.md), [witness-cannot-fund-clients](witness-cannot-fund-clients.md),
  [witness-mixes-ledgers-after-retirement](witness-mixes-ledgers-after-retirement.md), [witness-skips-consumers](witness-skips-consumers.md), [witness-wants-leaver-running](witness-wants-leaver-running.md)
- **Tests that failed now and then:**
  [flaky-crash-stack](flaky-crash-stack.md), [flaky-mesh-harness](flaky-mesh-harness.md), [flaky-status-race](flaky-status-race.md), [one-refusal-beside-a-late-node](one-refusal-beside-a-late-node.md),
  [sign-only-proposal-gives-up-early](sign-only-proposal-gives-up-early.md),
  [flaky-fuzz-deadline](flaky-fuzz-deadline.md), [flaky-halted-search](flaky-halted-search.md), [flaky-lease-and-pool](flaky-lease-and-pool.md), [flaky-missing-report](flaky-missing-report.md),
  [flaky-receipts](flaky-receipts.md), [flaky-signing](flaky-signing.md), [flaky-simulator-seeds](flaky-simulator-seeds.md), [flaky-slow-flushes](flaky-slow-flushes.md), [flaky-succession](flaky-succession.md)
- **What had not been tested:**
  [dead-parents-untested](dead-parents-untested.md), [never-run-on-real-systems](never-run-on-real-systems.md)

## Found after release 0.5.0

- [accept-names-other-ledger](accept-names-other-ledger.md)
- [asset-show-asks-for-version-six](asset-show-asks-for-version-six.md)
- [batch-drops-memo-column](batch-drops-memo-column.md)
- [callers-earn-room-for-garbage](callers-earn-room-for-garbage.md)
- [deleted-homes-leave-memos](deleted-homes-leave-memos.md)
- [explorer-rows-do-not-add-up](explorer-rows-do-not-add-up.md)
- [hidden-boot-id-skips-wait](hidden-boot-id-skips-wait.md)
- [item-show-fails-on-module](item-show-fails-on-module.md)
- [move-to-module-counts-as-crash](move-to-module-counts-as-crash.md)
- [neighbour-defeats-freeze](neighbour-defeats-freeze.md)
- [neighbour-fills-state](neighbour-fills-state.md)
- [reflink-original-forks](reflink-original-forks.md)
- [unlimited-stack-stops-program](unlimited-stack-stops-program.md)
- [early-flood-expires](early-flood-expires.md)
- [follower-of-a-parked-entry](follower-of-a-parked-entry.md)
- [foreign-freeze-slows-payments](foreign-freeze-slows-payments.md)
- [freeze-waits-behind-a-full-list](freeze-waits-behind-a-full-list.md)
- [mark-misses-last-block](mark-misses-last-block.md)
- [one-sender-shuts-others-out](one-sender-shuts-others-out.md)
- [refused-freeze-lets-spend](refused-freeze-lets-spend.md)
- [sound-seal-looks-broken](sound-seal-looks-broken.md)
- [subnormal-floats-outlast-their-fuel](subnormal-floats-outlast-their-fuel.md)
- [tab-account-loses-funds](tab-account-loses-funds.md)
- [tab-fills-without-state](tab-fills-without-state.md)
- [unwatched-record-is-trusted](unwatched-record-is-trusted.md)
- [block-asked-of-its-withholder](block-asked-of-its-withholder.md)
- [saved-is-called-dropped](saved-is-called-dropped.md)
