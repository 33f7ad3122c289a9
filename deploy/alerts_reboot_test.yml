# Tests of the alerts for a validator that Prometheus has no list of: promtool test rules deploy/alerts_reboot_test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: a validator that is down when Prometheus starts pages, and one that is listed pages once
    interval: 10s
    input_series:
      - { series: 'up{job="harbor-base", instance="north:26100"}', values: '0+0x30' }
      - { series: 'up{job="harbor-base", instance="south:26100"}', values: '0+0x30' }
      - { series: 'up{job="harbor", instance="south:26100"}', values: '0+0x30' }
      - { series: 'up{job="harbor-base", instance="east:26100"}', values: '1+0x30' }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="HarborNodeDown", instance="north:26100"}', value: 1 }
          - { labels: '{alertname="HarborNodeDown", instance="south:26100"}', value: 1 }
          - { labels: '{alertname="HarborNotWatched", instance="east:26100"}', value: 1 }
