# Example Prometheus alerting rules for one cluster, scraped as the job "clustermap". See monitoring.md.
groups:
  - name: clustermap
    rules:
      - alert: ClustermapNoQuorum
        expr: absent(clustermap_quorum{job="clustermap"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No member has quorum, so the map cannot change and failed daemons are not marked down.
      - alert: ClustermapMemberUnavailable
        expr: up{job="clustermap"} == 0 or clustermap_quorum == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or outside the quorum."
      - alert: ClustermapCritical
        expr: max by (code) (clustermap_health_warnings{severity="critical", code!~"no_quorum|module_failing|pgs_.*"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "Health shows {{ $labels.code }}; `clustermapctl health` gives the remedy."
      - alert: ClustermapPgsUnavailable
        expr: max by (code) (clustermap_health_warnings{code=~"pgs_below_min_size|pgs_inactive"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "PGs serve no writes ({{ $labels.code }}); `clustermapctl pg list` shows what blocks them."
      - alert: ClustermapRackDown
        expr: >
          max by (rack) (clustermap_daemons{state="down_in"} > ignoring (state) clustermap_daemons{state="up_in"}
            unless on (instance) clustermap_quorum == 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Most daemons of rack {{ $labels.rack }} are down."
      - alert: ClustermapDaemonsDown
        expr: max by (rack) (clustermap_daemons{state="down_in"}) > 0
        for: 5m  # Shorter than the 10 minutes after which a daemon is marked out.
        labels: {severity: warning}
        annotations:
          summary: "Daemons of rack {{ $labels.rack }} are down and still in; see `clustermapctl daemon list --down`."
      - alert: ClustermapDaemonsFailed
        expr: max(clustermap_health_warnings{code="daemons_failed"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "Daemons were marked out automatically; see `clustermapctl daemon list --down --out`."
      - alert: ClustermapRelayUnavailable
        expr: max by (code) (clustermap_health_warnings{code=~"relay_unreachable|relay_stale"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} relays are in the state {{ $labels.code }}; `clustermapctl health` names them."
      - alert: ClustermapAgentsUnavailable
        expr: max(clustermap_health_warnings{code="agents_unavailable"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Agents are not connected, silent or stale; `clustermapctl health` names the first hosts.
      - alert: ClustermapModuleFailing
        expr: clustermap_health_warnings{code="module_failing"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The active module fails on {{ $labels.instance }}; see `clustermapctl fault list`."
      - alert: ClustermapHealthWarning
        expr: max by (code) (clustermap_health_warnings) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The warning {{ $labels.code }} persists; `clustermapctl health` gives the remedy."
      - alert: ClustermapRequestsFault
        expr: max(clustermap_health_warnings{code="recent_faults"}) > 0
        labels: {severity: warning}
        annotations:
          summary: A request hit a bug in the module and was contained; see `clustermapctl fault list`.
      - alert: ClustermapSlowCommands
        expr: >
          histogram_quantile(0.99, sum by (le) (
            rate(clustermap_http_request_duration_seconds_bucket{route="POST /v1/commands"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of command latency exceeds 250 ms; check fsync time and the network between members.
      - alert: ClustermapSlowPropagation
        expr: histogram_quantile(0.99, sum by (le) (rate(clustermap_propagation_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of propagation exceeds 500 ms; `clustermapctl propagation` names who lags.
      - alert: ClustermapSubscribersUnavailable
        expr: min by (kind) (clustermap_unavailable_subscribers) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A {{ $labels.kind }} of the map receives no epochs; `clustermapctl propagation` names it."
      - alert: ClustermapFrequentElections
        expr: max(increase(clustermap_replica_ballot_changes_total[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: More than 5 elections occurred in 15 minutes.
      - alert: ClustermapProcessRestarts
        expr: increase(clustermap_restarts_total[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} of {{ $labels.instance }} restarts repeatedly."
      - alert: ClustermapDiskFilling
        expr: predict_linear(clustermap_store_available_bytes[6h], 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a day."
      - alert: ClustermapSubscribersLost
        expr: >
          sum(clustermap_relay_subscribers + clustermap_relay_attached_subscribers)
          < 0.8 * sum(clustermap_relay_subscribers offset 15m + clustermap_relay_attached_subscribers offset 15m)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than a fifth of the subscribers have disconnected.
      - alert: ClustermapDaemonsRestarting
        expr: max by (code) (clustermap_health_warnings{code=~"daemons_restarting|boots_delayed"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Daemons do not stay up ({{ $labels.code }}); `clustermapctl health` names them."
      - alert: ClustermapTokenExpiring
        expr: max by (code) (clustermap_health_warnings{code=~"token_expiring|token_expired"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "An API token needs rotation ({{ $labels.code }}); `clustermapctl health` names it."
  # These need /v1/metrics, scraped as the job "clustermap-storage".
  - name: clustermap-storage
    rules:
      - alert: ClustermapUsageUnknown
        expr: max(up{job="clustermap-storage"}) == 0 or max(clustermap_usage_known) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: No member supplies the usage, so no pool's alert can fire; check the token of Prometheus.
      - alert: ClustermapPoolNearlyFull
        expr: >
          max by (pool) (clustermap_pool_available_bytes / (clustermap_pool_available_bytes + clustermap_pool_used_bytes))
          < 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Pool {{ $labels.pool }} has less than 10% left; see `clustermapctl usage`."
      - alert: ClustermapPoolFilling
        expr: predict_linear(max by (pool) (clustermap_pool_available_bytes)[6h:5m], 7 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Pool {{ $labels.pool }} will be full within a week."
      - alert: ClustermapBackupOverdue
        expr: min(clustermap_backup_age_seconds) > 48 * 3600
        labels: {severity: warning}
        annotations:
          summary: No backup was recorded for 48 hours; check clustermap-backup.timer.
      - alert: ClustermapCertificateExpiring
        expr: min by (kind, name) (clustermap_certificate_expiry_timestamp_seconds) - time() < 7 * 86400
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.kind }} {{ $labels.name }} expires within a week."
