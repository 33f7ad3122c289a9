# A Prometheus configuration for a validator. Keep alerts.yml beside it.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: harbor
    # The provider's node lists the validator's nodes. Give the API's base port, once for each validator.
    http_sd_configs:
      - url: http://127.0.0.1:26100/targets
        refresh_interval: 30s
    # A node labels its own metrics with its ledger. This gives `up` the same label.
    honor_labels: true
    relabel_configs:
      - source_labels: [__meta_harbor_ledger]
        target_label: ledger
      - source_labels: [__meta_harbor_validator]
        target_label: validator

  # That list is lost when Prometheus restarts, so a validator that stays down after a reboot would have no
  # target at all. Name the same addresses here. Only `up` is kept.
  - job_name: harbor-base
    static_configs:
      - targets: ["127.0.0.1:26100"]
    metric_relabel_configs:
      - source_labels: [__name__]
        regex: .+
        action: drop
