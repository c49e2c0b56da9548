# Unit tests of docs/alerts.yml, for `promtool test rules`. scripts/lint runs them.
rule_files: [../docs/alerts.yml]
tests:
  - name: A dead disk fires before its mark-out at 10 minutes, and after it
    interval: 1m
    input_series:
      - {series: 'clustermap_daemons{rack="r1",state="down_in"}', values: 1x10 0x20}
      - {series: 'clustermap_daemons{rack="r1",state="up_in"}', values: 199x30}
      - {series: 'clustermap_health_warnings{code="daemons_failed",severity="warning"}', values: _x10 1x20}
    alert_rule_test:
      - eval_time: 6m
        alertname: ClustermapDaemonsDown
        exp_alerts:
          - exp_labels: {severity: warning, rack: r1}
            exp_annotations:
              summary: Daemons of rack r1 are down and still in; see `clustermapctl daemon list --down`.
      - {eval_time: 6m, alertname: ClustermapRackDown}
      - eval_time: 25m
        alertname: ClustermapDaemonsFailed
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Daemons were marked out automatically; see `clustermapctl daemon list --down --out`.

  - name: A failed rack is critical
    interval: 1m
    input_series:
      - {series: 'clustermap_daemons{rack="r1",state="down_in"}', values: 200x5}
      - {series: 'clustermap_daemons{rack="r1",state="up_in"}', values: 0x5}
    alert_rule_test:
      - eval_time: 2m
        alertname: ClustermapRackDown
        exp_alerts:
          - exp_labels: {severity: critical, rack: r1}
            exp_annotations: {summary: Most daemons of rack r1 are down.}

  - name: A stale member neither suppresses nor causes the alert for a failed rack
    interval: 1m
    input_series:
      - {series: 'clustermap_daemons{instance="current",rack="r1",state="down_in"}', values: 200x5}
      - {series: 'clustermap_daemons{instance="current",rack="r1",state="up_in"}', values: 0x5}
      - {series: 'clustermap_daemons{instance="stale",rack="r1",state="down_in"}', values: 0x5}
      - {series: 'clustermap_daemons{instance="stale",rack="r1",state="up_in"}', values: 200x5}
      - {series: 'clustermap_daemons{instance="stale",rack="recovered",state="down_in"}', values: 200x5}
      - {series: 'clustermap_daemons{instance="stale",rack="recovered",state="up_in"}', values: 0x5}
      - {series: 'clustermap_quorum{instance="stale"}', values: 0x5}
    alert_rule_test:
      - eval_time: 2m
        alertname: ClustermapRackDown
        exp_alerts:
          - exp_labels: {severity: critical, rack: r1}
            exp_annotations: {summary: Most daemons of rack r1 are down.}

  - name: A rack in maintenance is no failure
    interval: 1m
    input_series:
      - {series: 'clustermap_daemons{rack="r1",state="down_maintenance"}', values: 200x20}
      - {series: 'clustermap_daemons{rack="r1",state="down_in"}', values: 0x20}
      - {series: 'clustermap_daemons{rack="r1",state="up_in"}', values: 0x20}
    alert_rule_test:
      - {eval_time: 20m, alertname: ClustermapRackDown}
      - {eval_time: 20m, alertname: ClustermapDaemonsDown}

  - name: Attached subscribers count, and those that move to an agent are not lost
    interval: 1m
    input_series:
      - {series: 'clustermap_relay_subscribers{instance="a"}', values: 60000x20 2200x60}
      - {series: 'clustermap_relay_attached_subscribers{instance="a"}', values: 0x20 60000x30 30000x30}
    alert_rule_test:
      - {eval_time: 30m, alertname: ClustermapSubscribersLost}
      - eval_time: 60m
        alertname: ClustermapSubscribersLost
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: More than a fifth of the subscribers have disconnected.}

  - name: One member outside the quorum is a warning, and all of them are critical
    interval: 1m
    input_series:
      - {series: 'clustermap_quorum{job="clustermap",instance="a"}', values: 0x20}
      - {series: 'clustermap_quorum{job="clustermap",instance="b"}', values: 1x10 0x10}
    alert_rule_test:
      - {eval_time: 8m, alertname: ClustermapNoQuorum}
      - eval_time: 8m
        alertname: ClustermapMemberUnavailable
        exp_alerts:
          - exp_labels: {severity: warning, job: clustermap, instance: a}
            exp_annotations: {summary: a is down or outside the quorum.}
      - eval_time: 13m
        alertname: ClustermapNoQuorum
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No member has quorum, so the map cannot change and failed daemons are not marked down.

  - name: A subscriber is unavailable once every member misses it
    interval: 1m
    input_series:
      - {series: 'clustermap_unavailable_subscribers{kind="daemon", instance="a"}', values: 1x60}
      - {series: 'clustermap_unavailable_subscribers{kind="daemon", instance="b"}', values: 0x30 1x29}
    alert_rule_test:
      - {eval_time: 30m, alertname: ClustermapSubscribersUnavailable}
      - eval_time: 45m
        alertname: ClustermapSubscribersUnavailable
        exp_alerts:
          - exp_labels: {severity: warning, kind: daemon}
            exp_annotations: {summary: A daemon of the map receives no epochs; `clustermapctl propagation` names it.}
  - name: Propagation is slow once more than 1% of the subscribers lag
    interval: 1m
    input_series:
      - {series: 'clustermap_propagation_seconds_bucket{le="0.1"}', values: 0+1000x60}
      - {series: 'clustermap_propagation_seconds_bucket{le="2.5"}', values: 0+1005x30 31200+1050x29}
      - {series: 'clustermap_propagation_seconds_bucket{le="+Inf"}', values: 0+1005x30 31200+1050x29}
    alert_rule_test:
      - {eval_time: 30m, alertname: ClustermapSlowPropagation}
      - eval_time: 50m
        alertname: ClustermapSlowPropagation
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: The p99 of propagation exceeds 500 ms; `clustermapctl propagation` names who lags.}

  - name: A crash loop fires after 5 minutes, and an expiring token at once
    interval: 1m
    input_series:
      - {series: 'clustermap_health_warnings{code="daemons_restarting"}', values: 1x10}
      - {series: 'clustermap_health_warnings{code="token_expiring"}', values: _x5 1x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: ClustermapDaemonsRestarting}
      - {eval_time: 4m, alertname: ClustermapTokenExpiring}
      - eval_time: 6m
        alertname: ClustermapDaemonsRestarting
        exp_alerts:
          - exp_labels: {severity: warning, code: daemons_restarting}
            exp_annotations: {summary: Daemons do not stay up (daemons_restarting); `clustermapctl health` names them.}
      - eval_time: 6m
        alertname: ClustermapTokenExpiring
        exp_alerts:
          - exp_labels: {severity: warning, code: token_expiring}
            exp_annotations: {summary: An API token needs rotation (token_expiring); `clustermapctl health` names it.}

  - name: The usage is unknown only if no member supplies it, as after the expiry of the scraper's token
    interval: 1m
    input_series:
      - {series: 'up{job="clustermap-storage",instance="a"}', values: 1x10 0x20}
      - {series: 'up{job="clustermap-storage",instance="b"}', values: 1x10 0x20}
      - {series: 'clustermap_usage_known{instance="a"}', values: 1x10 stale}
      - {series: 'clustermap_usage_known{instance="b"}', values: 0x10 stale}
    alert_rule_test:
      - {eval_time: 10m, alertname: ClustermapUsageUnknown}
      - eval_time: 20m
        alertname: ClustermapUsageUnknown
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: No member supplies the usage, so no pool's alert can fire; check the token of Prometheus.

  - name: A pool fires when little is left, or when it fills quickly
    interval: 5m
    input_series:
      - {series: 'clustermap_pool_available_bytes{pool="static"}', values: 50x30}
      - {series: 'clustermap_pool_used_bytes{pool="static"}', values: 950x30}
      - {series: 'clustermap_pool_available_bytes{pool="growing"}', values: 1000-1x30}
      - {series: 'clustermap_pool_used_bytes{pool="growing"}', values: 0+1x30}
    alert_rule_test:
      - eval_time: 2h
        alertname: ClustermapPoolNearlyFull
        exp_alerts:
          - exp_labels: {severity: warning, pool: static}
            exp_annotations: {summary: Pool static has less than 10% left; see `clustermapctl usage`.}
      - eval_time: 2h
        alertname: ClustermapPoolFilling
        exp_alerts:
          - exp_labels: {severity: warning, pool: growing}
            exp_annotations: {summary: Pool growing will be full within a week.}

  - name: A backup and a certificate fire when their time has come
    interval: 1m
    input_series:
      - {series: clustermap_backup_age_seconds, values: 172500+60x20}
      - {series: 'clustermap_certificate_expiry_timestamp_seconds{kind="member",name="2"}', values: 605100x20}
    alert_rule_test:
      - {eval_time: 4m, alertname: ClustermapBackupOverdue}
      - {eval_time: 4m, alertname: ClustermapCertificateExpiring}
      - eval_time: 10m
        alertname: ClustermapBackupOverdue
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: No backup was recorded for 48 hours; check clustermap-backup.timer.}
      - eval_time: 10m
        alertname: ClustermapCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: critical, kind: member, name: "2"}
            exp_annotations: {summary: The certificate of member 2 expires within a week.}
