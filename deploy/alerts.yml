# Prometheus alert rules for a validator. prometheus.yml has the jobs "harbor" and "harbor-base" that they read.
groups:
  - name: harbor-validator
    rules:
      - alert: HarborNodeDown
        expr: up{job="harbor"} == 0 or on (instance) up{job="harbor-base"} == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The node at {{ $labels.instance }} does not answer."
          action: "`harbor validator status` says why."

      - alert: HarborNotWatched
        expr: up{job="harbor-base"} == 1 unless on (instance) up{job="harbor"}
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Prometheus has no list of a validator's nodes, so no other alert can fire for them."
          action: "Check that both jobs in prometheus.yml have the same address for its API."

      - alert: HarborWrongSigningKey
        expr: harbor_wrong_key == 1 unless harbor_retired == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.ledger }}: the node lacks the signing key that is published under its validator's name."
          action: "Restore that key before the downtime penalty comes. If it is lost for good, run `harbor validator rotate-key --force`."

      - alert: HarborClockDrifting
        expr: harbor_clock_lead_seconds and harbor_wrong_clock == 1 unless harbor_retired == 1
        for: 1m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.ledger }}: this host's clock differs from the other validators' by {{ $value }} s."
          action: "Set the clock, and check that NTP runs. Past clock_allowance, proposals are refused."

      - alert: HarborWrongClock
        expr: >-
          harbor_clock_lead_seconds and harbor_wrong_clock == 1 and harbor_in_set == 1 and harbor_signing == 0
          unless harbor_retired == 1 unless harbor_standing_by == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.ledger }}: this host's clock is {{ $value }} s off, and the validator does not take part."
          action: "Set the clock, and check that NTP runs. Until then the ledger has one validator fewer to spare."

      # The penalty counts a window, so these two do: a validator that attends one block in 25 never misses
      # 30 in a row. One that has come back is let off once it has attended as many blocks as it missed.
      - alert: HarborMissingBlocks
        expr: >-
          (harbor_window_missed_blocks >= 30 and harbor_window_missed_blocks > harbor_window_attended_blocks
          or harbor_missed_blocks >= 30) and harbor_in_set == 1
          unless harbor_retired == 1
        for: 1m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.ledger }}: this validator has missed {{ $value }} blocks of its downtime window."
          action: "Check the node's peers, its disk and the host's clock."

      - alert: HarborDowntimePenaltyAhead
        expr: >-
          (harbor_window_missed_blocks > harbor_window_attended_blocks or harbor_missed_blocks)
          / harbor_downtime_window_blocks > 0.02 and harbor_in_set == 1
          unless harbor_retired == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.ledger }}: {{ $value | humanizePercentage }} of the downtime window is missed. The penalty comes at 95%."
          action: "Bring the node back now. By default the penalty is a permanent ban."

      # A node that is down serves no metric, so the provider's node serves its supervisor's estimate.
      - alert: HarborAbsentNodeMissingBlocks
        expr: harbor_estimated_missed_blocks >= 30
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.of }}: the node is down, held, behind or cut off, and has missed about {{ $value }} blocks."
          action: "Unless the whole ledger has stopped, the downtime penalty is coming. `harbor validator status` says what ails the node."

      - alert: HarborJailed
        expr: harbor_jailed == 1
        labels: { severity: page }
        annotations:
          summary: "The validator is jailed for downtime, and earns nothing."
          action: "Once `harbor validator status --wait 10m` succeeds, run `harbor validator unjail`."

      - alert: HarborBanned
        expr: harbor_banned == 1
        labels: { severity: page }
        annotations:
          summary: "The validator is banned for good."
          action: "Tell its stakers to move their stake. Keep each node running until `harbor validator status` calls it safe to stop."

      - alert: HarborSlashed
        expr: harbor_slashed_stake - min_over_time(harbor_slashed_stake[1d]) > 0
        labels: { severity: page }
        annotations:
          summary: "A penalty has taken {{ $value }} of the validator's stake within the last day."
          action: "`harbor validator status` names the offence and the ledger."

      - alert: HarborUpgradeNeeded
        expr: harbor_upgrade_needed == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.of }}: an upgrade has passed that the node's program lacks. The node stops when it comes into force."
          action: "`harbor validator status` gives the version and the block. Install it, and run `harbor validator restart`."

      - alert: HarborNotSigning
        expr: >-
          harbor_in_set == 1 and harbor_signing == 0 and harbor_halted == 0 and harbor_handler_stuck == 0
          unless harbor_retired == 1 unless harbor_standing_by == 1 unless harbor_signer_unreachable == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.ledger }}: the node is in the set, and does not vote."
          action: "It signs once it has caught up and heard from a quorum. Check its peers."

      - alert: HarborSignerUnreachable
        expr: harbor_signer_unreachable == 1 unless harbor_retired == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.ledger }}: this host cannot use its remote signer, so it can neither sign nor take over."
          action: "`harbor validator status` gives the cause."

      - alert: HarborNodeProblem
        expr: >-
          harbor_problem == 1 and harbor_wrong_key == 0 and harbor_wrong_clock == 0 and harbor_handler_stuck == 0
          unless harbor_retired == 1 unless harbor_signer_unreachable == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.ledger }}: the node reports a problem, such as its key running on two hosts."
          action: "`harbor validator status` says what it is."

      - alert: HarborProviderUnread
        expr: harbor_provider_unread == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The supervisor cannot read the provider, so no new ledger gets a node."
          action: "`harbor validator status` gives the cause. Put that right, or run `harbor validator restart --at now`."

      - alert: HarborFallingBehind
        expr: harbor_network_height - harbor_height > 30 unless harbor_retired == 1
        for: 10m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.ledger }}: the node is {{ $value }} blocks behind."
          action: "Unless it is still syncing, the host lacks cores, disk speed or bandwidth."

      # Every ledger shares the disk, so these two go by the provider's node alone.
      - alert: HarborDiskFillingUp
        expr: predict_linear(harbor_disk_free_bytes{ledger="provider"}[12h], 7 * 86400) < 0
        for: 1h
        labels: { severity: warn }
        annotations:
          summary: "At this rate the disk is full within a week, and then every node stops."
          action: "Add space, or set keep_blocks in validator.toml and restart the validator."

      - alert: HarborDiskNearlyFull
        expr: >-
          predict_linear(harbor_disk_free_bytes{ledger="provider"}[3h], 86400) < 0
          or harbor_disk_free_bytes{ledger="provider"} < 2^30
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "The disk is full within a day, or has under 1 GiB left."
          action: "Add space, or set keep_blocks in validator.toml and restart the validator."

      - alert: HarborPoolFull
        expr: rate(harbor_transactions_submitted_total{outcome="pool_full"}[5m]) > 0 unless ignoring (outcome) harbor_retired == 1
        for: 10m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.ledger }}: the node keeps turning transactions away."
          action: "The ledger is overloaded or stalled."

  - name: harbor-network
    rules:
      - alert: HarborLedgerStalled
        expr: harbor_stalled == 1 and harbor_handler_stuck == 0 unless harbor_retired == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.ledger }} makes no blocks."
          action: "A third of the power is down or cut off, or this node is. Compare with another validator's API."

      - alert: HarborApplicationStuck
        expr: harbor_handler_stuck == 1 unless harbor_retired == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.ledger }}: a handler of the application does not return, so the node runs no block."
          action: "`harbor validator status` names it, and the log has its stack. Give both to the application's builder."

      - alert: HarborApplicationFailing
        expr: >-
          (increase(harbor_every_block_failures_total[10m]) > 0 or increase(harbor_handler_panics_total[10m]) > 0)
          and harbor_caught_up == 1
          unless harbor_retired == 1
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.ledger }}: a handler of the application panics, or its EveryBlock fails."
          action: "The ledger runs on without what that code was to do. Give the log's cause and stack to the application's builder."

      - alert: HarborLeaseRunningOut
        expr: >-
          harbor_update_lag_seconds > harbor_trust_period_seconds / 4 and harbor_halted == 0
          unless harbor_retired == 1
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.ledger }} has had no update for over a quarter of the trust period."
          action: "Check that the provider makes blocks. `harbor relay` brings updates from any machine."

      - alert: HarborLedgerHalted
        expr: harbor_halted == 1 unless harbor_retired == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.ledger }} has run out of lease, and takes no transactions."
          action: "It resumes by itself when a relay brings a fresh update."

      - alert: HarborStateNearlyFull
        expr: harbor_state_bytes > 0.9 * (harbor_state_limit_bytes > 0) unless harbor_retired == 1
        labels: { severity: warn }
        annotations:
          summary: "The state of {{ $labels.ledger }} is near its limit, where it takes nothing new."
          action: "If the hosts have the memory, vote with `harbor consumer upgrade {{ $labels.ledger }} --state-limit MIB`."

      - alert: HarborConsumerLate
        expr: harbor_retire_vote_left_seconds >= 7 * 86400
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.consumer }} is late with its acknowledgement, which every withdrawal waits for."
          action: "Bring its nodes and relays back. If it is gone for good, vote with `harbor consumer retire {{ $labels.consumer }}` within {{ $value | humanizeDuration }}."

      - alert: HarborRetirementVoteDue
        expr: harbor_retire_vote_left_seconds < 7 * 86400
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.consumer }} is late with its acknowledgement. A vote within {{ $value | humanizeDuration }} delays no withdrawal."
          action: "Unless `harbor consumer show {{ $labels.consumer }}` shows that it runs again, restore it or vote with `harbor consumer retire {{ $labels.consumer }}`."

      - alert: HarborWithdrawalsHeld
        expr: harbor_horizon_held_by == 1
        for: 10m
        labels: { severity: warn }
        annotations:
          summary: "Withdrawals that are due wait for {{ $labels.consumer }}."
          action: "See `harbor consumer show {{ $labels.consumer }}`. If it is gone for good, vote with `harbor consumer retire {{ $labels.consumer }}`."

      - alert: HarborTransfersStuck
        expr: harbor_transfers_waiting > 0 and changes(harbor_transfers_confirmed_total[2m]) == 0 unless ignoring (to) harbor_retired == 1
        for: 8m
        labels: { severity: warn }
        annotations:
          summary: "Transfers from {{ $labels.ledger }} wait for {{ $labels.to }}, which has taken none for 10 minutes."
          action: "Check that {{ $labels.to }} makes blocks. `harbor relay` carries transfers from any machine."
