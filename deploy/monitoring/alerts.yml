# For a Prometheus that scrapes one cluster. The section "Alerts" of docs/reference/monitoring.md says what to do about each.
groups:
  - name: shufflefair
    rules:
      - alert: ShufflefairNoLeader
        expr: absent(shufflefair_leading == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: 'No coordinator leads. Nothing can register or complete, and agents run at the floor.'
      - alert: ShufflefairCoordinatorMissing
        expr: count(shufflefair_ready == 1 and shufflefair_members) < max(shufflefair_members)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'Only {{ $value }} coordinators are ready, so the cluster survives fewer failures.'
      - alert: ShufflefairFrequentElections
        expr: max(delta(shufflefair_raft_term[10m])) > 5
        labels: {severity: warning}
        annotations:
          summary: 'The coordinators keep electing leaders.'
      - alert: ShufflefairSlowDisk
        expr: histogram_quantile(0.99, rate(shufflefair_operation_seconds_bucket{operation="checkpoint"}[2m])) > 0.4
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'Checkpoints take so long at {{ $labels.instance }} that a failover could lose over a second of service counts.'
      - alert: ShufflefairPlannerOverloaded
        expr: rate(shufflefair_planner_busy_seconds_total[2m]) > 0.75
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The planner at {{ $labels.instance }} is near its limit.'
      - alert: ShufflefairHostsSilent
        expr: max(shufflefair_hosts{state="silent"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} hosts do not report to the leader.'
      - alert: ShufflefairAgentAtFloor
        expr: shufflefair_agent_at_floor == 1 and on () shufflefair_leading == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has no lease although there is a leader, and uses at most half of its ports.'
      - alert: ShufflefairPortOverGranted
        expr: shufflefair_port_peak_grant_ratio > 1.05
        labels: {severity: critical}
        annotations:
          summary: 'The {{ $labels.side }} gate of {{ $labels.instance }} has granted over 105% of its capacity.'
      - alert: ShufflefairFlowsStalling
        expr: shufflefair_longest_stall_seconds > 1 unless on (instance) shufflefair_promises_suspended == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: 'Coflows on {{ $labels.instance }} keep going for over a second without a byte.'
      - alert: ShufflefairHostTooSlow
        expr: shufflefair_braking_ratio > 0.75
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} keeps falling behind its ports, and holds large coflows back.'
      - alert: ShufflefairShareNotMet
        expr: shufflefair_share_shortfall_seconds > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'A tenant gets less than its guaranteed share of the ingress port of {{ $labels.instance }}.'
      - alert: ShufflefairUplinkCongested
        expr: max by (rack) (avg_over_time(shufflefair_uplink_congested[10m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Bytes queue at the uplink of {{ $labels.rack }}, below its declared capacity.'
      - alert: ShufflefairBadFrames
        expr: increase(shufflefair_agent_bad_frames_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has received damaged frames.'
      - alert: ShufflefairRegistrationsRefused
        expr: sum(rate(shufflefair_registrations_total{answer="refused"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Registrations have been refused for five minutes.'
      - alert: ShufflefairCoflowsFailing
        expr: sum(rate(shufflefair_coflows_ended_total{state="failed"}[5m])) / sum(rate(shufflefair_coflows_ended_total[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Over 5% of coflows fail.'
      - alert: ShufflefairHistoryFailing
        expr: shufflefair_history_failing == 1 or shufflefair_history_queued > 40000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} cannot store the records of ended coflows.'
      - alert: ShufflefairCertificateExpiring
        expr: shufflefair_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: 'The certificate of {{ $labels.instance }} ends within 30 days, and should have been renewed months ago.'
