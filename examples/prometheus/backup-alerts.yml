# docs/alerts.md says what to do about each of these.

groups:
  - name: backups
    rules:
      - alert: BackupBehind
        expr: blackboard_backup_lag_seconds > 60
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The backup of {{ $labels.space }} is {{ $value | humanizeDuration }} behind."

      - alert: StandbyBehind
        expr: blackboard_standby_lag_seconds > 180
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The standby of {{ $labels.target }} is {{ $value | humanizeDuration }} behind."

      - alert: BackupDown
        expr: up{job=~"backup.*"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The follower or standby at {{ $labels.instance }} does not answer."
