# Tests of the alert rules for a validator on several machines: promtool test rules deploy/signer-alerts_test.yml
rule_files: [alerts.yml, signer-alerts.yml]
evaluation_interval: 10s
tests:
  - name: a healthy standby, which after 20 minutes loses its signer
    interval: 1m
    input_series:
      - { series: 'harbor_in_set{ledger="quill"}', values: '1x40' }
      - { series: 'harbor_signing{ledger="quill"}', values: '0x40' }
      - { series: 'harbor_halted{ledger="quill"}', values: '0x40' }
      - { series: 'harbor_handler_stuck{ledger="quill"}', values: '0x40' }
      - { series: 'harbor_wrong_key{ledger="quill"}', values: '0x40' }
      - { series: 'harbor_wrong_clock{ledger="quill"}', values: '0x40' }
      - { series: 'harbor_standing_by{ledger="quill"}', values: '1x19 0x20' }
      - { series: 'harbor_signer_unreachable{ledger="quill"}', values: '0x19 1x20' }
      - { series: 'harbor_problem{ledger="quill"}', values: '0x19 1x20' }
      - { series: 'harbor_signer_ready_hosts{ledger="quill"}', values: '2x19 1x20' }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 19m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="HarborSignerUnreachable"}', value: 1 }
          - { labels: '{alertname="HarborStandbyLost"}', value: 1 }
  - name: a signer in every kind of trouble
    interval: 1m
    input_series:
      - { series: 'up{job="harbor-signer"}', values: '0x30' }
      - { series: 'harbor_signer_ready_hosts{ledger="quill"}', values: '0x30' }
      - { series: 'harbor_signer_shifts_total{ledger="quill"}', values: '0+1x30' }
      - { series: 'harbor_signer_record_lost{ledger="quill"}', values: '1x30' }
      - { series: 'harbor_signer_refused_callers_total{reason="unknown_host"}', values: '0x24 1x5' }
      - { series: 'harbor_signer_vote_seconds_sum{ledger="quill"}', values: '0+12x30' }
      - { series: 'harbor_signer_vote_seconds_count{ledger="quill"}', values: '0+120x30' }
      - { series: 'harbor_signer_checkpoint_age_ratio', values: '0.6x30' }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 30m
        exp_samples:
          - { labels: '{}', value: 7 } # all but HarborStandbyLost, since it never had one
