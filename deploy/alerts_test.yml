# Tests of the alert rules: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: a clock that drifts, and then passes the allowance
    interval: 10s
    input_series:
      - series: 'harbor_in_set{ledger="quill"}'
        values: '1+0x60'
      - series: 'harbor_wrong_clock{ledger="quill"}'
        values: '1+0x60'
      - series: 'harbor_clock_lead_seconds{ledger="quill"}'
        values: '-0.7+0x29 -60+0x30'
      - series: 'harbor_signing{ledger="quill"}'
        values: '1+0x29 0+0x30'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="HarborClockDrifting"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="HarborClockDrifting"}', value: 1 }
          - { labels: '{alertname="HarborWrongClock"}', value: 1 }
  - name: one block in 25
    interval: 10s
    input_series:
      - series: 'harbor_in_set{ledger="quill"}'
        values: '1+0x60'
      - series: 'harbor_downtime_window_blocks{ledger="quill"}'
        values: '10000+0x60'
      - series: 'harbor_missed_blocks{ledger="quill"}'
        values: '12+0x60'
      - series: 'harbor_window_missed_blocks{ledger="quill"}'
        values: '0+9.6x60'
      - series: 'harbor_window_attended_blocks{ledger="quill"}'
        values: '0+0.4x60'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="HarborMissingBlocks"}', value: 1 }
          - { labels: '{alertname="HarborDowntimePenaltyAhead"}', value: 1 }
  - name: stopped after attending much of its window
    interval: 10s
    input_series:
      - series: 'harbor_in_set{ledger="quill"}'
        values: '1+0x60'
      - series: 'harbor_downtime_window_blocks{ledger="quill"}'
        values: '10000+0x60'
      - series: 'harbor_missed_blocks{ledger="quill"}'
        values: '0+10x60'
      - series: 'harbor_window_missed_blocks{ledger="quill"}'
        values: '1+10x60'
      - series: 'harbor_window_attended_blocks{ledger="quill"}'
        values: '450+0x60'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="HarborMissingBlocks"}', value: 1 }
          - { labels: '{alertname="HarborDowntimePenaltyAhead"}', value: 1 }
  - name: back from an outage
    interval: 10s
    input_series:
      - series: 'harbor_in_set{ledger="quill"}'
        values: '1+0x60'
      - series: 'harbor_downtime_window_blocks{ledger="quill"}'
        values: '10000+0x60'
      - series: 'harbor_missed_blocks{ledger="quill"}'
        values: '0+0x60'
      - series: 'harbor_window_missed_blocks{ledger="quill"}'
        values: '210+0x60'
      - series: 'harbor_window_attended_blocks{ledger="quill"}'
        values: '0+10x60'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
  - name: wrong key
    interval: 10s
    input_series:
      - series: 'harbor_in_set{ledger="quill"}'
        values: '1+0x60'
      - series: 'harbor_downtime_window_blocks{ledger="quill"}'
        values: '10000+0x60'
      - series: 'harbor_wrong_key{ledger="quill"}'
        values: '1+0x60'
      - series: 'harbor_problem{ledger="quill"}'
        values: '1+0x60'
      - series: 'harbor_handler_stuck{ledger="quill"}'
        values: '0+0x60'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10s
        exp_samples:
          - { labels: '{alertname="HarborWrongSigningKey"}', value: 1 }
  - name: a supervisor that cannot read the provider pages once that lasts
    interval: 10s
    input_series:
      - series: 'harbor_provider_unread{ledger="provider"}'
        values: '1 1 0 1+0x60'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="HarborProviderUnread"}', value: 1 }
  - name: a stuck handler is no lost quorum
    interval: 10s
    input_series:
      - series: 'harbor_in_set{ledger="quill"}'
        values: '1+0x60'
      - series: 'harbor_downtime_window_blocks{ledger="quill"}'
        values: '10000+0x60'
      - series: 'harbor_wrong_key{ledger="quill"}'
        values: '0+0x60'
      - series: 'harbor_problem{ledger="quill"}'
        values: '1+0x60'
      - series: 'harbor_handler_stuck{ledger="quill"}'
        values: '1+0x60'
      - series: 'harbor_stalled{ledger="quill"}'
        values: '1+0x60'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="HarborApplicationStuck"}', value: 1 }
  - name: EveryBlock fails
    interval: 10s
    input_series:
      - series: 'harbor_in_set{ledger="quill"}'
        values: '1+0x60'
      - series: 'harbor_downtime_window_blocks{ledger="quill"}'
        values: '10000+0x60'
      - series: 'harbor_every_block_failures_total{ledger="quill"}'
        values: '0+10x60'
      - series: 'harbor_caught_up{ledger="quill"}'
        values: '1+0x60'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="HarborApplicationFailing"}', value: 1 }
  - name: a state nears its limit, and one under the first rules has none
    interval: 10s
    input_series:
      - series: 'harbor_state_bytes{ledger="tessel"}'
        values: '95+0x60'
      - series: 'harbor_state_limit_bytes{ledger="tessel"}'
        values: '100+0x60'
      - series: 'harbor_state_bytes{ledger="quill"}'
        values: '95+0x60'
      - series: 'harbor_state_limit_bytes{ledger="quill"}'
        values: '0+0x60'
    promql_expr_test:
      - expr: count by (ledger) (ALERTS{alertname="HarborStateNearlyFull", alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{ledger="tessel"}', value: 1 }
  - name: a disk with four days left, and later with half a day
    interval: 1m
    input_series:
      - series: 'harbor_disk_free_bytes{ledger="provider"}'
        values: '576000000000-100000000x5100'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2h
        exp_samples:
          - { labels: '{alertname="HarborDiskFillingUp"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 84h
        exp_samples:
          - { labels: '{alertname="HarborDiskFillingUp"}', value: 1 }
          - { labels: '{alertname="HarborDiskNearlyFull"}', value: 1 }
  - name: a retired ledger pages nobody, and a live one in the same state does
    interval: 10s
    input_series:
      - series: 'harbor_retired{ledger="old"}'
        values: '1+0x90'
      - series: 'harbor_halted{ledger="old"}'
        values: '1+0x90'
      - series: 'harbor_in_set{ledger="old"}'
        values: '1+0x90'
      - series: 'harbor_missed_blocks{ledger="old"}'
        values: '500+0x90'
      - series: 'harbor_downtime_window_blocks{ledger="old"}'
        values: '10000+0x90'
      - series: 'harbor_wrong_key{ledger="old"}'
        values: '1+0x90'
      - series: 'harbor_retired{ledger="quill"}'
        values: '0+0x90'
      - series: 'harbor_halted{ledger="quill"}'
        values: '1+0x90'
      - series: 'harbor_in_set{ledger="quill"}'
        values: '1+0x90'
      - series: 'harbor_missed_blocks{ledger="quill"}'
        values: '500+0x90'
      - series: 'harbor_downtime_window_blocks{ledger="quill"}'
        values: '10000+0x90'
      - series: 'harbor_wrong_key{ledger="quill"}'
        values: '1+0x90'
    promql_expr_test:
      - expr: count by (ledger) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - { labels: '{ledger="quill"}', value: 4 }
  - name: a queue of transfers that is stuck, one that is busy, one that is empty, and a retired ledger's
    interval: 1m
    input_series:
      - { series: 'harbor_transfers_waiting{ledger="provider", to="tessel"}', values: '3+0x20' }
      - { series: 'harbor_transfers_confirmed_total{ledger="provider", to="tessel"}', values: '7+0x20' }
      - { series: 'harbor_transfers_waiting{ledger="provider", to="quill"}', values: '900+0x20' }
      - { series: 'harbor_transfers_confirmed_total{ledger="provider", to="quill"}', values: '0+5000x20' }
      - { series: 'harbor_transfers_waiting{ledger="quill", to="provider"}', values: '0+0x20' }
      - { series: 'harbor_transfers_confirmed_total{ledger="quill", to="provider"}', values: '7+0x20' }
      - { series: 'harbor_transfers_waiting{ledger="old", to="provider"}', values: '1+0x20' }
      - { series: 'harbor_transfers_confirmed_total{ledger="old", to="provider"}', values: '7+0x20' }
      - { series: 'harbor_retired{ledger="old"}', values: '1+0x20' }
    promql_expr_test:
      - expr: count by (to) (ALERTS{alertname="HarborTransfersStuck", alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{to="tessel"}', value: 1 }
  - name: a consumer that is late warns, and pages in the last week for a vote
    interval: 1m
    input_series:
      - { series: 'harbor_retire_vote_left_seconds{ledger="provider", consumer="quill"}', values: '605100-60x10' }
    promql_expr_test:
      - expr: count by (alertname, consumer) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="HarborConsumerLate", consumer="quill"}', value: 1 }
      - expr: count by (alertname, consumer) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="HarborRetirementVoteDue", consumer="quill"}', value: 1 }
  - name: a held node, the jail that follows, and the return
    interval: 1m
    input_series:
      - series: 'harbor_estimated_missed_blocks{ledger="provider",of="quill"}'
        values: '0+60x9 0+0x20'
      - series: 'harbor_jailed{ledger="provider"}'
        values: '0+0x9 1+0x9 0+0x10'
      - series: 'harbor_slashed_stake{ledger="provider"}'
        values: '70+0x9 170+0x20'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="HarborAbsentNodeMissingBlocks"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="HarborJailed"}', value: 1 }
          - { labels: '{alertname="HarborSlashed"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="HarborSlashed"}', value: 1 }
  - name: an upgrade that is never installed, and the ban that follows
    interval: 1m
    input_series:
      - series: 'harbor_upgrade_needed{ledger="provider",of="quill"}'
        values: '1+0x9 0+0x9'
      - series: 'harbor_banned{ledger="provider"}'
        values: '0+0x9 1+0x9'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="HarborUpgradeNeeded"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="HarborBanned"}', value: 1 }
