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
