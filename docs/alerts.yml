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
      - alert: ClustermapDataAtRisk
        expr: clustermap_health_warnings{code=~"storage_failed|history_diverged|result_diverged|data_lost|record_quarantined"} > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.code }}; its /v1/status gives the remedy."
      - alert: ClustermapModuleFailing
        expr: clustermap_health_warnings{code="module_failing"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The active module fails on {{ $labels.instance }}; see /v1/faults."
      - alert: ClustermapHealthWarning
        expr: max by (code) (clustermap_health_warnings) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The warning {{ $labels.code }} persists; /v1/status gives the remedy."
      - alert: ClustermapRequestsFault
        expr: max(clustermap_health_warnings{code="recent_faults"}) > 0
        labels: {severity: warning}
        annotations:
          summary: A request hit a bug in the module and was contained; see /v1/faults.
      - alert: ClustermapSlowCommands
        expr: >
          histogram_quantile(0.99, sum by (le) (
            rate(clustermap_http_request_duration_seconds_bucket{route="POST /v1/commands"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of command latency exceeds 250 ms; check fsync time and the network between members.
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
        expr: sum(clustermap_relay_subscribers) < 0.8 * sum(clustermap_relay_subscribers offset 15m)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than a fifth of the subscribers have disconnected.
