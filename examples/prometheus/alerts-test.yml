# Run it with: promtool test rules alerts-test.yml

rule_files:
  - blackboard-alerts.yml
  - meridian-alerts.yml
  - backup-alerts.yml

tests:
  - name: a backup that stays behind is an alert, as is one that has stopped
    interval: 1m
    input_series:
      - series: blackboard_backup_lag_seconds{space="bank"}
        values: 1 61 121 181
      - series: blackboard_backup_lag_seconds{space="roads"}
        values: 1 1 70 1
      - series: blackboard_standby_lag_seconds{target="/backups/bank"}
        values: 60 181 241
      - series: blackboard_standby_lag_seconds{target="/backups/idle"}
        values: 61 61 61
      - series: up{job="backup",instance="b"}
        values: 1 0 0 0
    alert_rule_test:
      - alertname: BackupBehind
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, space: bank }
            exp_annotations: { summary: "The backup of bank is 2m 1s behind." }
      - alertname: StandbyBehind
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, target: /backups/bank }
            exp_annotations: { summary: "The standby of /backups/bank is 4m 1s behind." }
      - alertname: BackupDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: critical, job: backup, instance: b }
            exp_annotations: { summary: "The follower or standby at b does not answer." }

  - name: a stalled run is one alert, and long runs that end are none
    interval: 1m
    input_series:
      - series: blackboard_run_wait_seconds{instance="a",space="roads"}
        values: 0+60x9
      - series: blackboard_run_wait_seconds{instance="b",space="roads"}
        values: 0+50x9
      - series: blackboard_run_wait_seconds{instance="a",space="slow"}
        values: 20 40 10 40 10 40 10
    alert_rule_test:
      - { alertname: BlackboardRunStalled, eval_time: 1m, exp_alerts: [] }
      - alertname: BlackboardRunStalled
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: critical, space: roads }
            exp_annotations: { summary: "A run of roads does not end." }

  - name: late tasks
    interval: 1m
    input_series:
      - series: blackboard_oldest_wait_seconds{instance="a",space="bank"}
        values: 0+60x9
      - series: blackboard_oldest_wait_seconds{instance="a",space="busy"}
        values: 50x9
    alert_rule_test:
      - { alertname: BlackboardTasksLate, eval_time: 3m, exp_alerts: [] }
      - alertname: BlackboardTasksLate
        eval_time: 4m
        exp_alerts:
          - exp_labels: { severity: warning, space: bank }
            exp_annotations: { summary: "Tasks of bank wait over a minute for their turn." }

  - name: parked tasks go on firing when their leader moves, until they are retried
    interval: 1m
    input_series:
      - series: blackboard_failed_tasks{instance="a",space="bank"}
        values: 0 2 2 stale
      - series: blackboard_failed_tasks{instance="b",space="bank"}
        values: 0 1 1 3 0
    alert_rule_test:
      - { alertname: BlackboardTasksParked, eval_time: 4m, exp_alerts: [] }
      - alertname: BlackboardTasksParked
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: warning, space: bank }
            exp_annotations: { summary: "bank has failed tasks: 3." }

  - name: a taker has died
    interval: 1m
    input_series:
      - series: blackboard_tuples_in_doubt{instance="a",space="bank"}
        values: 0 2 2 2 0
    alert_rule_test:
      - { alertname: BlackboardTuplesInDoubt, eval_time: 4m, exp_alerts: [] }
      - alertname: BlackboardTuplesInDoubt
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: warning, space: bank }
            exp_annotations: { summary: "bank has tuples in doubt: 2." }

  - name: a paused rule, and a queue that nobody serves
    interval: 1m
    input_series:
      - series: blackboard_rule_paused{instance="a",space="bank",rule="pay"}
        values: 1x20
      - series: blackboard_rule_paused{instance="a",space="bank",rule="brief"}
        values: 1x5 0x14
      - series: blackboard_oldest_tuple_seconds{instance="a",space="bank",type="Charge"}
        values: 0+60x20
      - series: blackboard_oldest_tuple_seconds{instance="b",space="bank",type="Charge"}
        values: 0x20
    alert_rule_test:
      - { alertname: BlackboardRulePaused, eval_time: 9m, exp_alerts: [] }
      - alertname: BlackboardRulePaused
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning, space: bank, rule: pay }
            exp_annotations: { summary: "The rule pay of bank is still paused." }
      - { alertname: BlackboardTuplesOld, eval_time: 10m, exp_alerts: [] }
      - alertname: BlackboardTuplesOld
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: info, space: bank, type: Charge }
            exp_annotations: { summary: "A Charge has lain in bank for over 10 minutes." }

  - name: a space is as full as it is on its smallest node
    interval: 1m
    input_series:
      - series: blackboard_space_held_bytes{instance="a",space="bank"}
        values: 70x2 85x2 99x2
      - series: blackboard_space_quota_bytes{instance="a",space="bank"}
        values: 100x8
      - series: blackboard_space_held_bytes{instance="b",space="bank"}
        values: 70x2 85x2 99x2
      - series: blackboard_space_quota_bytes{instance="b",space="bank"}
        values: 900x8
    alert_rule_test:
      - { alertname: BlackboardSpaceNearlyFull, eval_time: 4m, exp_alerts: [] }
      - alertname: BlackboardSpaceNearlyFull
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warning, space: bank }
            exp_annotations: { summary: "bank fills 85% of its quota on some node." }
      - { alertname: BlackboardSpaceFull, eval_time: 5m, exp_alerts: [] }
      - alertname: BlackboardSpaceFull
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: critical, space: bank }
            exp_annotations: { summary: "bank refuses writes, or is about to." }

  - name: slow commits
    interval: 1m
    input_series:
      - series: blackboard_commit_seconds_bucket{instance="a",space="bank",le="0.5"}
        values: 0+100x10 1090+90x10
      - series: blackboard_commit_seconds_bucket{instance="a",space="bank",le="1.0"}
        values: 0+100x21
      - series: blackboard_commit_seconds_bucket{instance="a",space="bank",le="+Inf"}
        values: 0+100x21
    alert_rule_test:
      - { alertname: BlackboardCommitsSlow, eval_time: 10m, exp_alerts: [] }
      - alertname: BlackboardCommitsSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, space: bank }
            exp_annotations: { summary: "Over 1% of the commits of bank take more than 0.5 s." }

  - name: servers that are down
    interval: 1m
    input_series:
      - series: up{job="blackboard",instance="a"}
        values: 0x9
      - series: up{job="blackboard",instance="b"}
        values: 1x4 0x4
      - series: up{job="meridian",instance="c"}
        values: 0x9
      - series: up{job="other",instance="d"}
        values: 0x9
    alert_rule_test:
      - { alertname: BlackboardNodeDown, eval_time: 1m, exp_alerts: [] }
      - alertname: BlackboardNodeDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: warning, job: blackboard, instance: a }
            exp_annotations: { summary: "a cannot be scraped." }
      - { alertname: BlackboardClusterDown, eval_time: 4m, exp_alerts: [] }
      - alertname: BlackboardClusterDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: critical, job: blackboard }
            exp_annotations: { summary: "No node of blackboard can be scraped." }
      - { alertname: MeridianServiceDown, eval_time: 1m, exp_alerts: [] }
      - alertname: MeridianServiceDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: warning, job: meridian, instance: c }
            exp_annotations: { summary: "c cannot be scraped." }

  - name: a lost partner, and then a lost majority
    interval: 1m
    input_series:
      - series: blackboard_replicas_short{instance="a"}
        values: 4x6 0x3
      - series: blackboard_replicas_leaderless{instance="a"}
        values: 4 0x5 12x3
      - series: blackboard_groups{instance="a"}
        values: 13x9
      - series: blackboard_replicas_leading{instance="a"}
        values: 9 13x5 0x3
      - series: blackboard_bad_link{instance="a",peer="2",state="lossy"}
        values: 1x2 stale
      - series: blackboard_bad_link{instance="a",peer="2",state="cut"}
        values: _x3 1x7
    alert_rule_test:
      - { alertname: BlackboardReplicasShort, eval_time: 4m, exp_alerts: [] }
      - alertname: BlackboardReplicasShort
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "Some partitions work without one of their replicas." }
      - { alertname: BlackboardLinkBad, eval_time: 4m, exp_alerts: [] }
      - alertname: BlackboardLinkBad
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a has cut or lossy links: 1." }
      - { alertname: BlackboardNoLeader, eval_time: 1m, exp_alerts: [] }
      - alertname: BlackboardNoLeader
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "A partition or the control group has no leader." }

  - name: a node that is slow, unfit and troubled in turn is sick, and one with a full space is not
    interval: 1m
    input_series:
      - series: blackboard_slow{instance="a"}
        values: 1 0x9
      - series: blackboard_unfit{instance="a"}
        values: 0 1 0x8
      - series: blackboard_problems{instance="a"}
        values: 0 1x9
      - series: blackboard_space_overloads{instance="a"}
        values: 0x2 1x7
    alert_rule_test:
      - { alertname: BlackboardNodeSick, eval_time: 9m, exp_alerts: [] }
      - alertname: BlackboardNodeSick
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a is unfit or slow, or has a problem of its own." }

  - name: one node that knows no leader pages nobody while the others lead everything
    interval: 1m
    input_series:
      - series: blackboard_replicas_leaderless{instance="a"}
        values: 13x9
      - series: blackboard_replicas_leading{instance="b"}
        values: 13x9
      - series: blackboard_groups{instance="b"}
        values: 13x9
    alert_rule_test:
      - { alertname: BlackboardNoLeader, eval_time: 9m, exp_alerts: [] }

  - name: a partition whose nodes are all down has no replica left to miss its leader
    interval: 1m
    input_series:
      - series: blackboard_replicas_leaderless{instance="a"}
        values: 0x9
      - series: blackboard_groups_down{instance="a"}
        values: 0x4 1x4
      - series: blackboard_replicas_leading{instance="a"}
        values: 12x9
      - series: blackboard_groups{instance="a"}
        values: 13x9
    alert_rule_test:
      - { alertname: BlackboardNoLeader, eval_time: 4m, exp_alerts: [] }
      - alertname: BlackboardNoLeader
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "A partition or the control group has no leader." }

  - name: a disk that fills
    interval: 1m
    input_series:
      - series: blackboard_disk_used_bytes{instance="a"}
        values: 8589934592x9
      - series: blackboard_disk_free_bytes{instance="a"}
        values: 8589934592x4 4294967296x4
    alert_rule_test:
      - { alertname: BlackboardDiskNearlyFull, eval_time: 4m, exp_alerts: [] }
      - alertname: BlackboardDiskNearlyFull
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a has only 4GiB of disk left." }

  - name: Blackboard's certificates pass 30 days and 3 days after five minutes
    interval: 1m
    input_series:
      - series: blackboard_certificate_expiry_timestamp_seconds{instance="a",file="ca.pem"}
        values: 2592300x9
      - series: blackboard_certificate_expiry_timestamp_seconds{instance="a",file="https.p12"}
        values: 259500x9
      - series: blackboard_certificate_expiry_timestamp_seconds{instance="a",file="member.p12"}
        values: 2600000x9
    alert_rule_test:
      - alertname: BlackboardCertificateEndsSoon
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a, file: ca.pem }
            exp_annotations: { summary: "ca.pem on a ends within 30 days." }
      - { alertname: BlackboardCertificateEndsNow, eval_time: 4m, exp_alerts: [] }
      - alertname: BlackboardCertificateEndsNow
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a, file: https.p12 }
            exp_annotations: { summary: "https.p12 on a ends within 3 days, or has ended." }

  - name: Meridian's certificates pass 30 days and 3 days after five minutes
    interval: 1m
    input_series:
      - series: meridian_certificate_expiry_timestamp_seconds{instance="a",file="ca.pem"}
        values: 2592300x9
      - series: meridian_certificate_expiry_timestamp_seconds{instance="a",file="https.p12"}
        values: 259500x9
      - series: meridian_certificate_expiry_timestamp_seconds{instance="a",file="member.p12"}
        values: 2600000x9
    alert_rule_test:
      - alertname: MeridianCertificateEndsSoon
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a, file: ca.pem }
            exp_annotations: { summary: "ca.pem on a ends within 30 days." }
      - { alertname: MeridianCertificateEndsNow, eval_time: 4m, exp_alerts: [] }
      - alertname: MeridianCertificateEndsNow
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a, file: https.p12 }
            exp_annotations: { summary: "https.p12 on a ends within 3 days, or has ended." }

  - name: a feed is stale only if no service has news of it
    interval: 1m
    input_series:
      - series: meridian_feed_age_seconds{instance="a"}
        values: 1x9 61+60x10
      - series: meridian_feed_age_seconds{instance="b"}
        values: 1+60x20
      - series: meridian_feed_observed_age_seconds{instance="a"}
        values: 1+60x20
    alert_rule_test:
      - { alertname: MeridianFeedStale, eval_time: 13m, exp_alerts: [] }
      - alertname: MeridianFeedStale
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "No speeds have been saved for over 5 minutes." }
      - { alertname: MeridianFeedLate, eval_time: 14m, exp_alerts: [] }
      - alertname: MeridianFeedLate
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "The newest speeds were measured over 15 minutes ago." }

  - name: a profile that the service's token does not name
    interval: 1m
    input_series:
      - series: meridian_unreadable_spaces{instance="a"}
        values: 0 1 1
    alert_rule_test:
      - { alertname: MeridianSpaceUnreadable, eval_time: 1m, exp_alerts: [] }
      - alertname: MeridianSpaceUnreadable
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "a cannot open a map or the timetables; /v1/status says why." }

  - name: a map that has lost data
    interval: 1m
    input_series:
      - series: meridian_needs_rebuild{instance="a"}
        values: 0 1
    alert_rule_test:
      - { alertname: MeridianNeedsRebuild, eval_time: 0m, exp_alerts: [] }
      - alertname: MeridianNeedsRebuild
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "Lookups are refused after a loss of data. Run 'meridian load --replace' with the map's file, or with --gtfs and every timetable." }

  - name: a service that stays cold
    interval: 1m
    input_series:
      - series: meridian_ready{instance="a"}
        values: 0x20
      - series: meridian_ready{instance="b"}
        values: 0x9 1x10
      - series: meridian_http_request_seconds_bucket{instance="a",route="/v1/route",le="1.0"}
        values: 0+100x10 1090+90x10
      - series: meridian_http_request_seconds_bucket{instance="a",route="/v1/route",le="2.5"}
        values: 0+100x21
      - series: meridian_http_request_seconds_bucket{instance="a",route="/v1/route",le="+Inf"}
        values: 0+100x21
    alert_rule_test:
      - { alertname: MeridianServiceNotReady, eval_time: 14m, exp_alerts: [] }
      - alertname: MeridianServiceNotReady
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a has no map, or its cache is still cold." }
      - { alertname: MeridianLookupsSlow, eval_time: 10m, exp_alerts: [] }
      - alertname: MeridianLookupsSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a, route: /v1/route }
            exp_annotations: { summary: "Over 1% of the lookups at a take more than 1 s." }

  - name: OSRM's routes count as lookups, and its tables do not
    interval: 1m
    input_series:
      - series: meridian_http_request_seconds_bucket{instance="a",route="/route/v1/{profile}/{coordinates}",le="2.5"}
        values: 0x9
      - series: meridian_http_request_seconds_bucket{instance="a",route="/route/v1/{profile}/{coordinates}",le="+Inf"}
        values: 0+100x9
      - series: meridian_http_request_seconds_bucket{instance="a",route="/{service}/v1/{profile}/{coordinates}",le="2.5"}
        values: 0x9
      - series: meridian_http_request_seconds_bucket{instance="a",route="/{service}/v1/{profile}/{coordinates}",le="+Inf"}
        values: 0+100x9
    alert_rule_test:
      - alertname: MeridianLookupsSlow
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a, route: "/route/v1/{profile}/{coordinates}" }
            exp_annotations: { summary: "Over 1% of the lookups at a take more than 1 s." }
