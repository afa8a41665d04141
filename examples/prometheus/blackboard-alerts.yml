# docs/alerts.md says what to do about each alert. alerts-test.yml tests them.

groups:
  - name: blackboard-spaces
    rules:
      - alert: BlackboardRunStalled
        expr: max by (job, space) (blackboard_run_wait_seconds) > 30
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "A run of {{ $labels.space }} does not end."

      - alert: BlackboardTasksLate
        expr: max by (job, space) (blackboard_oldest_wait_seconds) > 60
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Tasks of {{ $labels.space }} wait over a minute for their turn."

      - alert: BlackboardTasksParked
        expr: sum by (job, space) (blackboard_failed_tasks) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.space }} has failed tasks: {{ $value }}."

      - alert: BlackboardTuplesInDoubt
        expr: sum by (job, space) (blackboard_tuples_in_doubt) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.space }} has tuples in doubt: {{ $value }}."

      - alert: BlackboardRulePaused
        expr: max by (job, space, rule) (blackboard_rule_paused) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The rule {{ $labels.rule }} of {{ $labels.space }} is still paused."

      # Some bags keep their tuples on purpose. Name your queues, as in {type=~"Job|Charge"}.
      - alert: BlackboardTuplesOld
        expr: max by (job, space, type) (blackboard_oldest_tuple_seconds) > 600
        for: 1m
        labels: { severity: info }
        annotations:
          summary: "A {{ $labels.type }} has lain in {{ $labels.space }} for over 10 minutes."

      - alert: BlackboardSpaceNearlyFull
        expr: max by (job, space) (blackboard_space_held_bytes / blackboard_space_quota_bytes) > 0.8
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.space }} fills {{ $value | humanizePercentage }} of its quota on some node."

      - alert: BlackboardSpaceFull
        expr: max by (job, space) (blackboard_space_held_bytes / blackboard_space_quota_bytes) > 0.95
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.space }} refuses writes, or is about to."

      - alert: BlackboardCommitsSlow
        expr: histogram_quantile(0.99, sum by (job, space, le) (rate(blackboard_commit_seconds_bucket[5m]))) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Over 1% of the commits of {{ $labels.space }} take more than 0.5 s."

  - name: blackboard-nodes
    rules:
      - alert: BlackboardNodeDown
        expr: up{job=~"blackboard.*"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."

      - alert: BlackboardClusterDown
        expr: max by (job) (up{job=~"blackboard.*"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No node of {{ $labels.job }} can be scraped."

      # Neither half is enough: a node that is cut off knows no leader, and one that leads may miss a scrape.
      - alert: BlackboardNoLeader
        expr: >
          (max by (job) (blackboard_replicas_leaderless) > 0 or max by (job) (blackboard_groups_down) > 0)
          and sum by (job) (blackboard_replicas_leading) < max by (job) (blackboard_groups)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A partition or the control group has no leader."

      - alert: BlackboardReplicasShort
        expr: max by (job) (blackboard_replicas_short) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Some partitions work without one of their replicas."

      # A full space counts among the problems of all its nodes, and has an alert of its own.
      - alert: BlackboardNodeSick
        expr: blackboard_unfit + blackboard_slow + blackboard_problems - blackboard_space_overloads > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is unfit or slow, or has a problem of its own."

      - alert: BlackboardLinkBad
        expr: count without (peer, state) (blackboard_bad_link) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has cut or lossy links: {{ $value }}."

      - alert: BlackboardDiskNearlyFull
        expr: blackboard_disk_free_bytes < blackboard_disk_used_bytes / 2 + 2 ^ 30
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has only {{ $value | humanize1024 }}B of disk left."

      - alert: BlackboardCertificateEndsSoon
        expr: blackboard_certificate_expiry_timestamp_seconds - time() >= 3 * 86400 < 30 * 86400
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.file }} on {{ $labels.instance }} ends within 30 days."

      - alert: BlackboardCertificateEndsNow
        expr: blackboard_certificate_expiry_timestamp_seconds - time() < 3 * 86400
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.file }} on {{ $labels.instance }} ends within 3 days, or has ended."
