rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy night, with a moment of lag, a base backup and a job's worth of disk, wakes nobody
    interval: 1m
    input_series:
      - { series: 'up{job="freshet", instance="p"}', values: 1x60 }
      - { series: 'freshet_ready{role="primary", instance="p"}', values: 1x60 }
      - { series: 'freshet_leader{instance="p"}', values: 1x60 }
      - { series: 'freshet_voters{instance="p"}', values: 1x60 }
      - { series: 'freshet_voters_spare{instance="p"}', values: 0x60 }
      - { series: 'freshet_followers{role="primary", instance="p"}', values: 2x60 }
      - { series: 'freshet_disk_free_bytes{instance="p"}', values: 100000000000-300000000x60 }
      - { series: 'freshet_lag_seconds{role="replica", instance="r1"}', values: 0.03x28 12 0.03x30 }
      - { series: 'freshet_ready{role="replica", instance="r1"}', values: 1x60 }
      - { series: 'freshet_limited{limit="disk", instance="r1"}', values: 0x28 1 0x30 }
      - { series: 'freshet_ready{role="replica", instance="r2"}', values: 0x60 }
      - { series: 'freshet_limited{limit="seed", instance="r2"}', values: 1x60 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 60m, exp_samples: [] }

  - name: a slow disk is named while the job is open, and the lag once it has committed
    interval: 1m
    input_series:
      - { series: 'freshet_limited{limit="disk", instance="r1"}', values: 0x4 1x20 }
      - { series: 'freshet_lag_seconds{role="replica", instance="r1"}', values: 0x14 30+60x10 }
    alert_rule_test:
      - { eval_time: 12m, alertname: FreshetReplicaLagging }
      - eval_time: 12m
        alertname: FreshetFallingBehind
        exp_alerts:
          - exp_labels: { severity: warning, limit: disk, instance: r1 }
            exp_annotations: { summary: "r1 is held back by its disk. `freshet status` names the next step." }
      - eval_time: 16m
        alertname: FreshetReplicaLagging
        exp_alerts:
          - exp_labels: { severity: critical, role: replica, instance: r1 }
            exp_annotations: { summary: "r1 is 1m 30s behind. `freshet status` says why." }

  - name: a failover wakes nobody, until the lost voter has stayed away
    interval: 1m
    input_series:
      - { series: 'freshet_leader{instance="v1"}', values: 1x9 stale }
      - { series: 'freshet_leader{instance="v2"}', values: 0x9 1x10 }
      - { series: 'freshet_voters{instance="v2"}', values: _x10 3x10 }
      - { series: 'freshet_voters_spare{instance="v2"}', values: _x10 0x10 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 11m, exp_samples: [] }
    alert_rule_test:
      - eval_time: 13m
        alertname: FreshetQuorumAtRisk
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: Losing or restarting one more voter stops writes. Bring the missing one back, or replace it.

  - name: each of the other troubles fires its own alert
    interval: 1m
    input_series:
      - { series: 'up{job="freshet", instance="d1"}', values: 0x30 }
      - { series: 'freshet_leader{instance="p"}', values: 0x30 }
      - { series: 'freshet_term{instance="p"}', values: 0+1x30 }
      - { series: 'freshet_followers{role="primary", instance="p"}', values: 0x30 }
      - { series: 'freshet_ready{role="replica", instance="r1"}', values: 0x30 }
      - { series: 'freshet_limited{limit="full_disk", instance="r2"}', values: 1x30 }
      - { series: 'freshet_disk_free_bytes{instance="r3"}', values: 40000000000-1000000000x30 }
      - { series: 'freshet_memory_resident_bytes{instance="r4"}', values: 600x30 }
      - { series: 'freshet_memory_budget_bytes{instance="r4"}', values: 512x30 }
      - { series: 'freshet_refills_total{instance="r5"}', values: 0+1x30 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { value: 1, labels: '{alertname="FreshetNoLeader"}' }
          - { value: 1, labels: '{alertname="FreshetFrequentElections"}' }
          - { value: 1, labels: '{alertname="FreshetNoDecoder"}' }
          - { value: 1, labels: '{alertname="FreshetNodeDown", instance="d1"}' }
          - { value: 1, labels: '{alertname="FreshetNodeNotReady", instance="r1"}' }
          - { value: 1, labels: '{alertname="FreshetDiskFull", instance="r2"}' }
          - { value: 1, labels: '{alertname="FreshetDiskFilling", instance="r3"}' }
          - { value: 1, labels: '{alertname="FreshetOverMemoryBudget", instance="r4"}' }
          - { value: 1, labels: '{alertname="FreshetRefilling", instance="r5"}' }

  - name: with PostgreSQL as the source no leader is missed, but WAL that piles up there is noticed
    interval: 1m
    input_series:
      - { series: 'freshet_source_retained_bytes{instance="d1"}', values: 0+1000000000x30 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { value: 1, labels: '{alertname="FreshetSourceRetainsWal", instance="d1"}' }

  - name: a standby decoder may restart, but not stay away
    interval: 1m
    input_series:
      - { series: 'freshet_source_retained_bytes{instance="d1"}', values: 0x20 }
      - { series: 'freshet_source_standby_in_sync{instance="d1"}', values: 1x9 0x10 }
      - { series: 'freshet_source_standby_in_sync{instance="d3"}', values: 1x17 0x2 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { value: 1, labels: '{alertname="FreshetNoStandbyDecoder", instance="d1"}' }

  - name: a table that is set aside is told of once, and a short copy not at all
    interval: 1m
    input_series:
      - { series: 'freshet_source_retained_bytes{instance="d1"}', values: 0x40 }
      - { series: 'freshet_tables_set_aside{instance="d1"}', values: 0x4 1x35 }
      - { series: 'freshet_tables_set_aside{instance="r1"}', values: 0x4 1x35 }
      - { series: 'freshet_tables_copying{instance="r1"}', values: 0x19 1x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - { value: 1, labels: '{alertname="FreshetTableSetAside"}' }

  - name: a silent source is told of before replicas refuse, and a failover is not
    interval: 1m
    input_series:
      - { series: 'freshet_source_retained_bytes{instance="d1"}', values: 0x5 }
      - { series: 'freshet_source_silence_seconds{instance="r1", role="replica"}', values: 1 1 1 61 121 181 }
      - { series: 'freshet_source_silence_max_seconds{instance="r1", role="replica"}', values: 300x5 }
      - { series: 'freshet_source_silence_seconds{instance="r2", role="replica"}', values: 1 1 1 1 1 61 }
      - { series: 'freshet_source_silence_max_seconds{instance="r2", role="replica"}', values: 300x5 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { value: 1, labels: '{alertname="FreshetSourceSilent", instance="r1"}' }

  - name: a kept copy is told of until it is removed
    interval: 1m
    input_series:
      - { series: 'freshet_source_retained_bytes{instance="d1"}', values: 0x2 }
      - { series: 'freshet_kept_copies{instance="r1"}', values: 0 1 1 }
      - { series: 'freshet_kept_copies{instance="r2"}', values: 0 1 0 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { value: 1, labels: '{alertname="FreshetKeepsLostCommits", instance="r1"}' }

  - name: refusals that go on are told of, and a single one is not
    interval: 1m
    input_series:
      - { series: 'freshet_source_retained_bytes{instance="d1"}', values: 0x30 }
      - { series: 'freshet_statement_refusals_total{instance="r1"}', values: 0+1x30 }
      - { series: 'freshet_statement_refusals_total{instance="r2"}', values: 0x4 1x25 }
    promql_expr_test:
      - expr: count by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 30m
        exp_samples:
          - { value: 1, labels: '{alertname="FreshetRefusesStatements", instance="r1"}' }
