# For promtool test rules. Each alert must stay quiet at minute 9, after whatever comes close, and fire at minute 19.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'shufflefair_leading{instance="c1"}', values: 1x9 0x10}
      - {series: 'shufflefair_leading{instance="c2"}', values: 0x20}
    alert_rule_test:
      - {alertname: ShufflefairNoLeader, eval_time: 9m}
      - alertname: ShufflefairNoLeader
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: 'No coordinator leads. Nothing can register or complete, and agents run at the floor.'}
  - interval: 1m
    input_series:
      - {series: 'shufflefair_ready{instance="c1"}', values: 1x20}
      - {series: 'shufflefair_members{instance="c1"}', values: 3x20}
      - {series: 'shufflefair_ready{instance="c2"}', values: 1x20}
      - {series: 'shufflefair_members{instance="c2"}', values: 3x20}
      - {series: 'shufflefair_ready{instance="c3"}', values: 1x9 0x10}
      - {series: 'shufflefair_members{instance="c3"}', values: 3x20}
      - {series: 'shufflefair_ready{instance="h1"}', values: 1x20}
    alert_rule_test:
      - {alertname: ShufflefairCoordinatorMissing, eval_time: 9m}
      - alertname: ShufflefairCoordinatorMissing
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 'Only 2 coordinators are ready, so the cluster survives fewer failures.'}
  - interval: 1m
    input_series:
      - {series: 'shufflefair_raft_term{instance="c1"}', values: 2 2 3 4 5 5 5 5 5 5 6+2x10}
    alert_rule_test:
      - {alertname: ShufflefairFrequentElections, eval_time: 9m}
      - alertname: ShufflefairFrequentElections
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 'The coordinators keep electing leaders.'}
  - interval: 1m
    input_series:
      - {series: 'shufflefair_operation_seconds_bucket{instance="c1",operation="checkpoint",le="0.4"}', values: 0+100x9 900x10}
      - {series: 'shufflefair_operation_seconds_bucket{instance="c1",operation="checkpoint",le="1"}', values: 0+100x20}
      - {series: 'shufflefair_operation_seconds_bucket{instance="c1",operation="checkpoint",le="+Inf"}', values: 0+100x20}
    alert_rule_test:
      - {alertname: ShufflefairSlowDisk, eval_time: 9m}
      - alertname: ShufflefairSlowDisk
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning, instance: c1, operation: checkpoint}
            exp_annotations: {summary: 'Checkpoints take so long at c1 that a failover could lose over a second of service counts.'}
  - interval: 1m
    input_series:
      - {series: 'shufflefair_planner_busy_seconds_total{instance="c1"}', values: 0+30x9 325+55x10}
    alert_rule_test:
      - {alertname: ShufflefairPlannerOverloaded, eval_time: 9m}
      - alertname: ShufflefairPlannerOverloaded
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning, instance: c1}
            exp_annotations: {summary: 'The planner at c1 is near its limit.'}
  - interval: 1m
    input_series:
      - {series: 'shufflefair_hosts{instance="c1",state="silent"}', values: 0 0 4 0x6 7x10}
      - {series: 'shufflefair_hosts{instance="c1",state="leased"}', values: 100x20}
    alert_rule_test:
      - {alertname: ShufflefairHostsSilent, eval_time: 9m}
      - alertname: ShufflefairHostsSilent
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: '7 hosts do not report to the leader.'}
  - interval: 1m
    input_series:
      - {series: 'shufflefair_agent_at_floor{instance="h1"}', values: 1x20}
      - {series: 'shufflefair_leading{instance="c1"}', values: 0x9 1x10}
    alert_rule_test:
      - {alertname: ShufflefairAgentAtFloor, eval_time: 9m}
      - alertname: ShufflefairAgentAtFloor
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning, instance: h1}
            exp_annotations: {summary: 'h1 has no lease although there is a leader, and uses at most half of its ports.'}
  - interval: 1m
    input_series:
      - {series: 'shufflefair_port_peak_grant_ratio{instance="h1",side="ingress"}', values: 1.04x9 1.06x10}
    alert_rule_test:
      - {alertname: ShufflefairPortOverGranted, eval_time: 9m}
      - alertname: ShufflefairPortOverGranted
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: critical, instance: h1, side: ingress}
            exp_annotations: {summary: 'The ingress gate of h1 has granted over 105% of its capacity.'}
  - interval: 1m
    input_series:
      - {series: 'shufflefair_longest_stall_seconds{instance="h1"}', values: 0.5 0.5 3 3 0.5x5 1.5x10}
    alert_rule_test:
      - {alertname: ShufflefairFlowsStalling, eval_time: 9m}
      - alertname: ShufflefairFlowsStalling
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning, instance: h1}
            exp_annotations: {summary: 'Coflows on h1 keep going for over a second without a byte.'}
  - interval: 1m
    input_series:
      - {series: 'shufflefair_braking_ratio{instance="h1"}', values: 0 0.8x5 0.4x5 0.8x15}
    alert_rule_test:
      - {alertname: ShufflefairHostTooSlow, eval_time: 12m}
      - alertname: ShufflefairHostTooSlow
        eval_time: 27m
        exp_alerts:
          - exp_labels: {severity: warning, instance: h1}
            exp_annotations: {summary: 'h1 keeps falling behind its ports, and holds large coflows back.'}
  - interval: 1m
    input_series:
      - {series: 'shufflefair_share_shortfall_seconds{instance="h1"}', values: 0.9x9 4x10}
    alert_rule_test:
      - {alertname: ShufflefairShareNotMet, eval_time: 9m}
      - alertname: ShufflefairShareNotMet
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning, instance: h1}
            exp_annotations: {summary: 'A tenant gets less than its guaranteed share of the ingress port of h1.'}
  - interval: 1m
    input_series:
      - {series: 'shufflefair_agent_bad_frames_total{instance="h1"}', values: 3x14 4x5}
    alert_rule_test:
      - {alertname: ShufflefairBadFrames, eval_time: 9m}
      - alertname: ShufflefairBadFrames
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning, instance: h1}
            exp_annotations: {summary: 'h1 has received damaged frames.'}
  - interval: 1m
    input_series:
      - {series: 'shufflefair_registrations_total{instance="c1",answer="refused"}', values: 0 0 50x7 60+10x10}
      - {series: 'shufflefair_registrations_total{instance="c1",answer="admitted"}', values: 0+1000x20}
    alert_rule_test:
      - {alertname: ShufflefairRegistrationsRefused, eval_time: 9m}
      - alertname: ShufflefairRegistrationsRefused
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 'Registrations have been refused for five minutes.'}
  - interval: 1m
    input_series:
      - {series: 'shufflefair_coflows_ended_total{instance="c1",state="failed"}', values: 0+1x9 59+50x10}
      - {series: 'shufflefair_coflows_ended_total{instance="c1",state="complete"}', values: 0+100x20}
    alert_rule_test:
      - {alertname: ShufflefairCoflowsFailing, eval_time: 9m}
      - alertname: ShufflefairCoflowsFailing
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 'Over 5% of coflows fail.'}
  - interval: 1m
    input_series:
      - {series: 'shufflefair_certificate_expiry_timestamp_seconds{instance="h1"}', values: 2592900x20}
    alert_rule_test:
      - {alertname: ShufflefairCertificateExpiring, eval_time: 9m}
      - alertname: ShufflefairCertificateExpiring
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning, instance: h1}
            exp_annotations: {summary: 'The certificate of h1 ends within 30 days, and should have been renewed months ago.'}
  - interval: 1m
    input_series:
      - {series: 'shufflefair_uplink_congested{instance="c1",rack="r3",side="up"}', values: 0 0 1 0 0 0 0 0 0 0 1x20}
    alert_rule_test:
      - {alertname: ShufflefairUplinkCongested, eval_time: 9m}
      - alertname: ShufflefairUplinkCongested
        eval_time: 29m
        exp_alerts:
          - exp_labels: {severity: warning, rack: r3}
            exp_annotations: {summary: 'Bytes queue at the uplink of r3, below its declared capacity.'}
  - interval: 1m
    input_series:
      - {series: 'shufflefair_history_failing{instance="c1"}', values: 0 1 0 0 0 0 0 0 0 0 1x20}
    alert_rule_test:
      - {alertname: ShufflefairHistoryFailing, eval_time: 15m}
      - alertname: ShufflefairHistoryFailing
        eval_time: 29m
        exp_alerts:
          - exp_labels: {severity: warning, instance: c1}
            exp_annotations: {summary: 'c1 cannot store the records of ended coflows.'}
