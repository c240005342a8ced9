# Alert rules for Freshet. Scrape every node's --http address in a job named "freshet":
#
#   rule_files: [/etc/freshet/prometheus/alerts.yml]
#   scrape_configs:
#     - job_name: freshet
#       static_configs: [{ targets: ["v1:7600", "v2:7600", "v3:7600", "d1:7611", "r1:7601"] }]
#
# One Prometheus is taken to watch one cluster. `promtool test rules alerts.test.yml` tries the rules.
groups:
  - name: freshet
    rules:
      # A cluster that follows PostgreSQL has no voters.
      - alert: FreshetNoLeader
        expr: absent(freshet_leader == 1) unless on () last_over_time(freshet_source_retained_bytes[1d])
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No voter takes writes. Start those that are down; `freshet status` says what the others wait for.

      - alert: FreshetQuorumAtRisk
        expr: max(freshet_voters_spare == 0 and on (instance) freshet_voters > 1)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Losing or restarting one more voter stops writes. Bring the missing one back, or replace it.

      - alert: FreshetFrequentElections
        expr: max(changes(freshet_term[30m])) > 5
        labels: { severity: warning }
        annotations:
          summary: The leader keeps changing, which aborts open transactions. Check the voters' disks and links.

      - alert: FreshetNoDecoder
        expr: sum(freshet_followers{role="primary"}) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No decoder follows any voter, so replicas stand still.

      - alert: FreshetNodeDown
        expr: up{job="freshet"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it again; it catches up by itself."

      - alert: FreshetNodeNotReady
        expr: freshet_ready == 0 unless on (instance) freshet_limited{limit="seed"} == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs but does not serve. Its /health says why."

      - alert: FreshetReplicaLagging
        expr: freshet_lag_seconds{role="replica"} > 10
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind. `freshet status` says why."

      # It fires while the replica still answers, with time left to bring a decoder or the source back.
      - alert: FreshetSourceSilent
        expr: freshet_source_silence_seconds{role="replica"} > 0.4 * freshet_source_silence_max_seconds
        labels: { severity: critical }
        annotations:
          summary: >-
            {{ $labels.instance }} has had no word of PostgreSQL for {{ $value | humanizeDuration }},
            and refuses queries after its --max-source-silence. See the decoders and the source.

      # It fires while a large transaction is still open, before its commit turns the backlog into lag.
      - alert: FreshetFallingBehind
        expr: avg_over_time(freshet_limited{limit=~"memory|processor|disk|link"}[5m]) > 0.5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is held back by its {{ $labels.limit }}. `freshet status` names the next step."

      - alert: FreshetDiskFull
        expr: freshet_limited{limit="full_disk"} == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has less than --reserve free, and takes no writes until there is room."

      - alert: FreshetDiskFilling
        expr: predict_linear(freshet_disk_free_bytes[30m], 3600) < 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "At this rate the disk of {{ $labels.instance }} is full within an hour. Add room, or lower --retain."

      - alert: FreshetOverMemoryBudget
        expr: freshet_memory_resident_bytes > freshet_memory_budget_bytes
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps more resident than its budget. Raise --memory."

      - alert: FreshetRefilling
        expr: increase(freshet_refills_total[1h]) > 2
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps fetching everything again. Check its disk, and its upstream's --retain."

      # A single refusal, such as a tool's probe for a feature, does not last long enough to fire it.
      - alert: FreshetRefusesStatements
        expr: increase(freshet_statement_refusals_total[10m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps refusing statements. Its log and its pg_stat_statements say which."

      - alert: FreshetTableSetAside
        expr: max(freshet_tables_set_aside) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Replicas refuse queries of {{ $value }} of the source's tables. `freshet status` gives the remedy."

      - alert: FreshetTableCopying
        expr: max(freshet_tables_copying) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Tables have been waiting for a copy for half an hour. `freshet status` says which, and why."

      - alert: FreshetKeepsLostCommits
        expr: freshet_kept_copies > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps commits that PostgreSQL may have lost. `freshet status` says where."

      - alert: FreshetNoStandbyDecoder
        expr: freshet_source_standby_in_sync == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reads PostgreSQL with no standby in sync. See the other decoder's status."

      - alert: FreshetSourceRetainsWal
        expr: freshet_source_retained_bytes > 10e9
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: >-
            PostgreSQL keeps {{ $value | humanize }}B of WAL for {{ $labels.instance }}.
            Look for a transaction that was left open there, or a decoder that is behind.
