# docs/alerts.md says what to do about each alert. alerts-test.yml tests them.

groups:
  - name: meridian
    rules:
      - alert: MeridianFeedStale
        expr: min by (job) (meridian_feed_age_seconds) > 300
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No speeds have been saved for over 5 minutes."

      - alert: MeridianFeedLate
        expr: min by (job) (meridian_feed_observed_age_seconds) > 900
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The newest speeds were measured over 15 minutes ago."

      - alert: MeridianServiceDown
        expr: up{job=~"meridian.*"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."

      - alert: MeridianServiceNotReady
        expr: meridian_ready == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no map, or its cache is still cold."

      - alert: MeridianSpaceUnreadable
        expr: meridian_unreadable_spaces > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot open a map or the timetables; /v1/status says why."

      - alert: MeridianNeedsRebuild
        expr: max by (job) (meridian_needs_rebuild) == 1
        labels: { severity: critical }
        annotations:
          summary: "Lookups are refused after a loss of data. Run 'meridian load --replace' with the map's file, or with --gtfs and every timetable."

      - alert: MeridianLookupsSlow
        expr: histogram_quantile(0.99, rate(meridian_http_request_seconds_bucket{route=~"/v1/route|/route/v1/.+"}[5m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Over 1% of the lookups at {{ $labels.instance }} take more than 1 s."

      - alert: MeridianCertificateEndsSoon
        expr: meridian_certificate_expiry_timestamp_seconds - time() >= 3 * 86400 < 30 * 86400
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.file }} on {{ $labels.instance }} ends within 30 days."

      - alert: MeridianCertificateEndsNow
        expr: meridian_certificate_expiry_timestamp_seconds - time() < 3 * 86400
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.file }} on {{ $labels.instance }} ends within 3 days, or has ended."
