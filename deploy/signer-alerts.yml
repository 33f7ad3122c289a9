# Prometheus alert rules for a remote signer, in a job named "harbor-signer". See docs/several-machines.md.
groups:
  - name: harbor-signer
    rules:
      - alert: HarborSignerDown
        expr: up{job="harbor-signer"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The signer at {{ $labels.instance }} does not answer, so the validator signs nothing."
          action: "Start it again. Never start a second one while the first might still run."

      - alert: HarborNoHostReady
        expr: harbor_signer_ready_hosts == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.ledger }}: none of the validator's hosts has caught up."
          action: "`harbor signer status` lists them. Unless the whole ledger has stopped, the downtime penalty is coming."

      - alert: HarborStandbyLost
        expr: harbor_signer_ready_hosts == 1 and max_over_time(harbor_signer_ready_hosts[1d]) > 1
        for: 10m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.ledger }}: no host is ready to take over."
          action: "`harbor signer status` shows which is left. Bring the other back."

      - alert: HarborShiftsFlapping
        expr: increase(harbor_signer_shifts_total[1h]) > 10
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.ledger }}: the host on shift keeps changing, which costs a few blocks each time."
          action: "The signer's log gives the reason for each change. Look for an overloaded host, or a bad link to the signer."

      - alert: HarborSignerRecordLost
        expr: harbor_signer_record_lost == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.ledger }}: the signer's record is lost or a copy, and too few other validators have answered."
          action: "`harbor validator status` says who has not. If you moved the signer while it was stopped, run `harbor signer moved`."

      - alert: HarborSignerRefusedCaller
        expr: increase(harbor_signer_refused_callers_total[10m]) > 0
        labels: { severity: warn }
        annotations:
          summary: "The signer has turned a caller away: {{ $labels.reason }}."
          action: "Its log gives the address. Allow that host if it is yours, and otherwise close the signer's port to it."

      - alert: HarborSignerSlow
        expr: rate(harbor_signer_vote_seconds_sum[10m]) / rate(harbor_signer_vote_seconds_count[10m]) > 0.05
        for: 10m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.ledger }}: the signer takes {{ $value | humanizeDuration }} for a vote."
          action: "Give its home a faster disk."

      - alert: HarborSignerCheckpointOld
        expr: harbor_signer_checkpoint_age_ratio > 0.5
        labels: { severity: warn }
        annotations:
          summary: "The signer cannot reach the provider, so it would learn of no new or retired ledger."
          action: "Let it connect to a validator's API. If its checkpoint has expired, run `harbor network join` in its home."
