# Unit tests of the alert rules: promtool test rules tests/alerts_test.yml

rule_files: [../deploy/alerts.yml]
evaluation_interval: 5m

tests:
  - name: a working fleet with one station that lags behind raises nothing
    interval: 5m
    input_series:
      - { series: 'up{job="cairn",instance="north"}', values: 1x72 }
      - { series: 'cairn_catching_up{instance="south"}', values: 1x24 0x47 }
      - { series: 'cairn_cycle_seconds{instance="north"}', values: 6000x72 }
      - { series: 'cairn_replication_lag_seconds{instance="north"}', values: 9000x72 }
      - { series: 'cairn_saved_observations{instance="north"}', values: 0+10x72 }
      - { series: 'cairn_saved_observations{instance="south"}', values: 5x72 }
      - { series: 'cairn_manifest_number{instance="north"}', values: 1x24 2x47 }
      - { series: 'cairn_plan_number{instance="north"}', values: 7x72 }
      - { series: 'cairn_fleet_manifest_number{instance="north",node="rover",role="robot"}', values: 1x48 2x23 }
      - { series: 'cairn_fleet_manifest_number{instance="south",node="rover",role="robot"}', values: 1x72 }
      - { series: 'cairn_fleet_report_age_seconds{instance="north",node="rover",role="robot"}', values: 3000x72 }
      - { series: 'cairn_fleet_report_age_seconds{instance="south",node="rover",role="robot"}', values: 0+300x72 }
      - { series: 'cairn_fleet_plan_remaining_seconds{instance="north",node="rover",role="robot"}', values: 400000-300x72 }
      - { series: 'cairn_fleet_plan_remaining_seconds{instance="south",node="rover",role="robot"}', values: 0x72 }
      - { series: 'cairn_fleet_backlog_observations{instance="north",node="rover",role="robot"}', values: 50x72 }
      - { series: 'cairn_fleet_free_bytes{instance="north",node="rover",role="robot"}', values: 30x72 }
      - { series: 'cairn_fleet_capacity_bytes{instance="north",node="rover",role="robot"}', values: 100x72 }
      - { series: 'cairn_fleet_lost_observations{instance="north",node="rover",role="robot"}', values: 0x72 }
      - { series: 'cairn_fleet_clock_error_seconds{instance="north",node="rover",role="robot"}', values: 0x72 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[6h])', eval_time: 6h, exp_samples: [] }

  - name: an idle fleet saves nothing, and that is no fault
    interval: 5m
    input_series:
      - { series: 'cairn_saved_observations{instance="north"}', values: 5x72 }
      - { series: 'cairn_unsaved_observations{instance="north"}', values: 0x72 }
      - { series: 'cairn_fleet_backlog_observations{instance="north",node="rover",role="robot"}', values: 0x72 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 6h, exp_samples: [] }

  - name: a loss, a wrong clock, a copied key, an old plan and a dead station each raise their alert
    interval: 5m
    input_series:
      - { series: 'up{job="cairn",instance="north"}', values: 0x48 }
      - { series: 'cairn_plan_number{instance="south"}', values: 8x48 }
      - { series: 'cairn_fleet_plan_number{instance="south",node="rover",role="robot"}', values: 7x48 }
      - { series: 'cairn_fleet_lost_observations{instance="south",node="rover",role="robot"}', values: 1x48 }
      - { series: 'cairn_fleet_clock_error_seconds{instance="south",node="rover",role="robot"}', values: -600x48 }
      - { series: 'cairn_fleet_key_runs_twice{instance="south",node="rover",role="robot"}', values: 1x48 }
      - { series: 'cairn_fleet_key_runs_twice{instance="south",node="scout",role="robot"}', values: 0x48 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4h
        exp_samples:
          - { labels: '{alertname="CairnClockWrong"}', value: 1 }
          - { labels: '{alertname="CairnKeyRunsTwice"}', value: 1 }
          - { labels: '{alertname="CairnObservationsLost"}', value: 1 }
          - { labels: '{alertname="CairnRolloutStalled"}', value: 1 }
          - { labels: '{alertname="CairnStationDown"}', value: 1 }

  - name: a node with the newest manifest's number lacks some of its pages
    interval: 5m
    input_series:
      - { series: 'cairn_manifest_number{instance="north"}', values: 8x48 }
      - { series: 'cairn_fleet_manifest_number{instance="north",node="rover",role="robot"}', values: 8x48 }
      - { series: 'cairn_fleet_manifest_number{instance="north",node="earlier-release",role="robot"}', values: 8x48 }
      - { series: 'cairn_fleet_manifest_version_sum{instance="north",node="north",role="station"}', values: 24x48 }
      - { series: 'cairn_fleet_manifest_version_sum{instance="north",node="rover",role="robot"}', values: 23x48 }
      - { series: 'cairn_fleet_manifest_version_sum{instance="north",node="scout",role="robot"}', values: 24x48 }
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 4h
        exp_samples:
          - { labels: '{alertname="CairnRolloutStalled",node="rover"}', value: 1 }

  - name: a cut-off station's old report and plan hide nothing
    interval: 5m
    input_series:
      - { series: 'cairn_plan_number{instance="north"}', values: 8x48 }
      - { series: 'cairn_plan_number{instance="south"}', values: 7x48 }
      - { series: 'cairn_fleet_report_age_seconds{instance="north",node="rover",role="robot"}', values: 600x48 }
      - { series: 'cairn_fleet_report_age_seconds{instance="south",node="rover",role="robot"}', values: 900+300x48 }
      - { series: 'cairn_fleet_capacity_bytes{instance="north",node="rover",role="robot"}', values: 100x48 }
      - { series: 'cairn_fleet_capacity_bytes{instance="south",node="rover",role="robot"}', values: 100x48 }
      - { series: 'cairn_fleet_free_bytes{instance="north",node="rover",role="robot"}', values: 1x48 }
      - { series: 'cairn_fleet_free_bytes{instance="south",node="rover",role="robot"}', values: 90x48 }
      - { series: 'cairn_fleet_clock_error_seconds{instance="north",node="rover",role="robot"}', values: 600x48 }
      - { series: 'cairn_fleet_clock_error_seconds{instance="south",node="rover",role="robot"}', values: 0x48 }
      - { series: 'cairn_fleet_lost_observations{instance="north",node="rover",role="robot"}', values: 0x48 }
      - { series: 'cairn_fleet_lost_observations{instance="south",node="rover",role="robot"}', values: 1x48 }
      - { series: 'cairn_fleet_plan_remaining_seconds{instance="north",node="rover",role="robot"}', values: 9000x48 }
      - { series: 'cairn_fleet_plan_remaining_seconds{instance="south",node="rover",role="robot"}', values: 900000x48 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4h
        exp_samples:
          - { labels: '{alertname="CairnClockWrong"}', value: 1 }
          - { labels: '{alertname="CairnDiskFilling"}', value: 1 }
          - { labels: '{alertname="CairnPlanExpiring"}', value: 1 }

  - name: a failing archive, a late scrub, damage and an old certificate each raise their alert
    interval: 5m
    input_series:
      - { series: 'cairn_archive_failing{instance="north"}', values: 1x48 }
      - { series: 'cairn_archive_check_age_seconds{instance="north"}', values: 9000x48 }
      - { series: 'cairn_archive_scrub_period_seconds{instance="north"}', values: 8000x48 }
      - { series: 'cairn_quarantined_total{instance="north"}', values: 0x24 5x23 }
      - { series: 'cairn_certificate_remaining_seconds{instance="north"}', values: 86400x48 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4h
        exp_samples:
          - { labels: '{alertname="CairnArchiveFailing"}', value: 1 }
          - { labels: '{alertname="CairnArchiveUnverified"}', value: 1 }
          - { labels: '{alertname="CairnCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="CairnPayloadsDamaged"}', value: 1 }

  - name: other files fill a disk, so that the capacity shrinks with the free space
    interval: 5m
    input_series:
      - { series: 'cairn_fleet_free_bytes{instance="north",node="filled"}', values: 100x48 }
      - { series: 'cairn_fleet_capacity_bytes{instance="north",node="filled"}', values: 100x48 }
      - { series: 'cairn_fleet_nominal_capacity_bytes{instance="north",node="filled"}', values: 1000x48 }
      - { series: 'cairn_fleet_free_bytes{instance="north",node="earlier-release"}', values: 0x48 }
      - { series: 'cairn_fleet_capacity_bytes{instance="north",node="earlier-release"}', values: 0x48 }
      - { series: 'cairn_fleet_free_bytes{instance="north",node="roomy"}', values: 300x48 }
      - { series: 'cairn_fleet_capacity_bytes{instance="north",node="roomy"}', values: 400x48 }
      - { series: 'cairn_fleet_nominal_capacity_bytes{instance="north",node="roomy"}', values: 1000x48 }
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 4h
        exp_samples:
          - { labels: '{alertname="CairnDiskFilling",node="filled"}', value: 1 }
          - { labels: '{alertname="CairnDiskFilling",node="earlier-release"}', value: 1 }

  - name: a station that refills its disk saves nothing new
    interval: 5m
    input_series:
      - { series: 'cairn_saved_observations{instance="north"}', values: 1000x48 }
      - { series: 'cairn_saved_observations{instance="south"}', values: 0+10x48 }
      - { series: 'cairn_fleet_backlog_observations{instance="north",node="rover",role="robot"}', values: 5x48 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples: [{ labels: '{alertname="CairnNothingSaved"}', value: 1 }]

  - name: a station that lags goes on saving after the one with the most has stopped
    interval: 5m
    input_series:
      - { series: 'cairn_saved_observations{instance="north"}', values: 1000+10x30 stale }
      - { series: 'cairn_saved_observations{instance="south"}', values: 0+10x72 }
      - { series: 'cairn_fleet_backlog_observations{instance="south",node="rover",role="robot"}', values: 5x72 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS[6h])', eval_time: 6h, exp_samples: [] }

  - name: stations that lag go on saving after the one with the most is cut off
    interval: 5m
    input_series:
      - { series: 'cairn_saved_observations{instance="north"}', values: 1000+10x30 1300x41 }
      - { series: 'cairn_saved_observations{instance="south"}', values: 0+10x72 }
      - { series: 'cairn_fleet_report_age_seconds{instance="north",node="north",role="station"}', values: 0x72 }
      - { series: 'cairn_fleet_report_age_seconds{instance="north",node="south",role="station"}', values: 60x30 360+300x41 }
      - { series: 'cairn_fleet_report_age_seconds{instance="south",node="south",role="station"}', values: 0x72 }
      - { series: 'cairn_fleet_report_age_seconds{instance="south",node="west",role="station"}', values: 60x72 }
      - { series: 'cairn_time_seconds{instance="south"}', values: 0+300x72 }
      - { series: 'cairn_fleet_backlog_observations{instance="south",node="rover",role="robot"}', values: 5x72 }
      - { series: 'cairn_fleet_release_age_seconds{instance="south",node="rover",role="robot"}', values: 1800x72 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[6h])', eval_time: 6h, exp_samples: [] }

  - name: a refill among stations that hear each other saves nothing new
    interval: 5m
    input_series:
      - { series: 'cairn_saved_observations{instance="north"}', values: 1000x48 }
      - { series: 'cairn_saved_observations{instance="south"}', values: 0+10x48 }
      - { series: 'cairn_fleet_report_age_seconds{instance="north",node="north",role="station"}', values: 0x48 }
      - { series: 'cairn_fleet_report_age_seconds{instance="north",node="south",role="station"}', values: 6000x48 }
      - { series: 'cairn_fleet_report_age_seconds{instance="south",node="south",role="station"}', values: 0x48 }
      - { series: 'cairn_fleet_report_age_seconds{instance="south",node="north",role="station"}', values: 60x48 }
      - { series: 'cairn_fleet_backlog_observations{instance="north",node="rover",role="robot"}', values: 5x48 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples: [{ labels: '{alertname="CairnNothingSaved"}', value: 1 }]

  - name: saving goes on after a wipe has lowered the highest count
    interval: 5m
    input_series:
      - { series: 'cairn_saved_observations{instance="north"}', values: 1000+1x30 0+10x41 }
      - { series: 'cairn_unsaved_observations{instance="north"}', values: 0x30 1030-9x41 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[6h])', eval_time: 6h, exp_samples: [] }

  - name: neither a count that stays low nor one that only returns after a restart is progress
    interval: 5m
    input_series:
      - { series: 'cairn_saved_observations{instance="north"}', values: 1000x29 990 1000x9 500x9 }
      - { series: 'cairn_unsaved_observations{instance="north"}', values: 5x50 }
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[100m]) >= 20)
        eval_time: 4h
        exp_samples: [{ labels: '{alertname="CairnNothingSaved"}', value: 1 }]

  - name: a backlog that only a cut-off station's old report has is not waiting
    interval: 5m
    input_series:
      - { series: 'cairn_saved_observations{instance="north"}', values: 5x48 }
      - { series: 'cairn_fleet_report_age_seconds{instance="north",node="rover",role="robot"}', values: 600x48 }
      - { series: 'cairn_fleet_report_age_seconds{instance="south",node="rover",role="robot"}', values: 900+300x48 }
      - { series: 'cairn_fleet_capacity_bytes{instance="north",node="rover",role="robot"}', values: 100x48 }
      - { series: 'cairn_fleet_capacity_bytes{instance="south",node="rover",role="robot"}', values: 100x48 }
      - { series: 'cairn_fleet_backlog_observations{instance="north",node="rover",role="robot"}', values: 0x48 }
      - { series: 'cairn_fleet_backlog_observations{instance="south",node="rover",role="robot"}', values: 5x48 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 4h, exp_samples: [] }

  - name: a failed scrape restarts no waiting time
    interval: 5m
    input_series:
      - { series: 'cairn_catching_up{instance="north"}', values: 1x45 stale 1x1 }
      - { series: 'cairn_archive_failing{instance="north"}', values: 1x45 stale 1x1 }
      - { series: 'cairn_archive_check_age_seconds{instance="north"}', values: 9000x45 stale 9000x1 }
      - { series: 'cairn_archive_scrub_period_seconds{instance="north"}', values: 8000x45 stale 8000x1 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4h
        exp_samples:
          - { labels: '{alertname="CairnArchiveFailing"}', value: 1 }
          - { labels: '{alertname="CairnArchiveUnverified"}', value: 1 }
          - { labels: '{alertname="CairnCatchUpStuck"}', value: 1 }

  - name: claims are at risk at the limit of unheard stations, and stop beyond it until the limit is raised
    interval: 5m
    input_series:
      - { series: 'cairn_time_seconds{instance="north"}', values: 0+300x48 }
      - { series: 'cairn_unheard_stations{instance="north"}', values: 0x5 1 0x4 1x11 2x24 }
      - { series: 'cairn_max_unheard_stations{instance="north"}', values: 1x35 3x12 }
      - { series: 'cairn_claim_timestamp_seconds{instance="north"}', values: 0+300x23 6900x11 10800+300x12 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 40m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples: [{ labels: '{alertname="CairnClaimsAtRisk"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 150m
        exp_samples:
          - { labels: '{alertname="CairnClaimsAtRisk"}', value: 1 }
          - { labels: '{alertname="CairnClaimsStopped"}', value: 1 }
      - { expr: ALERTS, eval_time: 190m, exp_samples: [] }

  - name: old claims raise no alert while states arrive as planned, and the alerts name the unheard stations
    interval: 5m
    input_series:
      - { series: 'cairn_time_seconds{instance="north"}', values: 0+300x48 }
      - { series: 'cairn_unheard_stations{instance="north"}', values: 0x23 2x24 }
      - { series: 'cairn_station_unheard{instance="north",station="east"}', values: _x24 1x24 }
      - { series: 'cairn_max_unheard_stations{instance="north"}', values: 1x48 }
      - { series: 'cairn_claim_timestamp_seconds{instance="north"}', values: 1x48 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 110m, exp_samples: [] }
    alert_rule_test:
      - alertname: CairnClaimsStopped
        eval_time: 150m
        exp_alerts:
          - exp_labels: { severity: critical, instance: north }
            exp_annotations:
              summary: >-
                north gives no current claims, so robots' checks fail. It cannot hear east - reconnect
                or revoke each silent station, or raise max_unheard_stations.

  - name: damage raises an alert for a day also if it removes no payload, or a restart follows it
    interval: 5m
    input_series:
      - { series: 'cairn_archive_damaged_objects_total{instance="packs"}', values: 0x24 1x360 }
      - { series: 'cairn_quarantine_files{instance="restarted"}', values: 3x24 4x360 }
      - { series: 'cairn_quarantine_files{instance="emptied"}', values: 3x24 0x360 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4h
        exp_samples:
          - { labels: '{alertname="CairnPayloadsDamaged",instance="packs"}', value: 1 }
          - { labels: '{alertname="CairnPayloadsDamaged",instance="restarted"}', value: 1 }
      - { expr: ALERTS, eval_time: 27h, exp_samples: [] }

  - name: a slow station delays no alert about reports, plans or certificates
    interval: 5m
    input_series:
      - { series: 'cairn_time_seconds{instance="north"}', values: -14400+300x72 }
      - { series: 'cairn_fleet_report_age_seconds{instance="north",node="rover",role="robot"}', values: 0+300x72 }
      - { series: 'cairn_fleet_plan_remaining_seconds{instance="north",node="rover",role="robot"}', values: 180000-300x72 }
      - { series: 'cairn_certificate_remaining_seconds{instance="north"}', values: 1820000-300x72 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="CairnCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="CairnClockWrong"}', value: 1 }
          - { labels: '{alertname="CairnNodeSilent"}', value: 1 }
          - { labels: '{alertname="CairnPlanExpiring"}', value: 1 }

  - name: a slow station's old report is not the newest
    interval: 5m
    input_series:
      - { series: 'cairn_time_seconds{instance="north"}', values: -14400+300x72 }
      - { series: 'cairn_time_seconds{instance="south"}', values: 0+300x72 }
      - { series: 'cairn_fleet_report_age_seconds{instance="north",node="rover",role="robot"}', values: 0+300x72 }
      - { series: 'cairn_fleet_report_age_seconds{instance="south",node="rover",role="robot"}', values: 3000x72 }
      - { series: 'cairn_fleet_capacity_bytes{instance="north",node="rover",role="robot"}', values: 100x72 }
      - { series: 'cairn_fleet_capacity_bytes{instance="south",node="rover",role="robot"}', values: 100x72 }
      - { series: 'cairn_fleet_free_bytes{instance="north",node="rover",role="robot"}', values: 90x72 }
      - { series: 'cairn_fleet_free_bytes{instance="south",node="rover",role="robot"}', values: 1x72 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="CairnClockWrong"}', value: 1 }
          - { labels: '{alertname="CairnDiskFilling"}', value: 1 }

  - name: releases in one part of a split fleet are progress, also if restarts repeat or reset the count
    interval: 5m
    input_series:
      - { series: 'cairn_time_seconds{instance="south"}', values: 0+300x72 }
      - { series: 'cairn_saved_observations{instance="north"}', values: 1000x72 }
      - { series: 'cairn_saved_observations{instance="south"}', values: 0+10x72 }
      - { series: 'cairn_fleet_backlog_observations{instance="south",node="rover",role="robot"}', values: 5x72 }
      - { series: 'cairn_fleet_released_total{instance="south",node="rover",role="robot"}', values: 5x24 0x6 5x40 }
      - { series: 'cairn_fleet_release_age_seconds{instance="south",node="rover",role="robot"}', values: 1800x24 stale _x6 1800x40 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[6h])', eval_time: 6h, exp_samples: [] }

  - name: the alert follows the last release by 2 hours, although a wiped station refills and gets old reports
    interval: 5m
    input_series:
      - { series: 'cairn_time_seconds{instance="south"}', values: 0+300x72 }
      - { series: 'cairn_saved_observations{instance="north"}', values: 1000x72 }
      - { series: 'cairn_saved_observations{instance="south"}', values: 0+10x72 }
      - { series: 'cairn_fleet_report_age_seconds{instance="south",node="south",role="station"}', values: 0x72 }
      - { series: 'cairn_fleet_report_age_seconds{instance="south",node="west",role="station"}', values: 60x72 }
      - { series: 'cairn_fleet_backlog_observations{instance="south",node="rover",role="robot"}', values: 5x72 }
      - { series: 'cairn_fleet_released_total{instance="south",node="rover",role="robot"}', values: _x20 3x4 9x47 }
      - { series: 'cairn_fleet_release_age_seconds{instance="south",node="rover",role="robot"}', values: _x20 9000+300x4 3900+300x47 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[180m])', eval_time: 180m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 190m
        exp_samples:
          - { labels: '{alertname="CairnNothingSaved"}', value: 1 }

  - name: a slow station does not make an old release recent
    interval: 5m
    input_series:
      - { series: 'cairn_time_seconds{instance="south"}', values: -7200+300x72 }
      - { series: 'cairn_saved_observations{instance="south"}', values: 5x72 }
      - { series: 'cairn_fleet_backlog_observations{instance="south",node="rover",role="robot"}', values: 5x72 }
      - { series: 'cairn_fleet_released_total{instance="south",node="rover",role="robot"}', values: 9x72 }
      - { series: 'cairn_fleet_release_age_seconds{instance="south",node="rover",role="robot"}', values: _x12 0+300x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 130m
        exp_samples:
          - { labels: '{alertname="CairnClockWrong"}', value: 1 }
          - { labels: '{alertname="CairnNothingSaved"}', value: 1 }

  - name: the first captures after an idle period have 2 hours to be saved
    interval: 5m
    input_series:
      - { series: 'cairn_saved_observations{instance="south"}', values: 5x72 }
      - { series: 'cairn_fleet_backlog_observations{instance="south",node="rover",role="robot"}', values: 0x35 5x36 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[295m])', eval_time: 295m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 305m
        exp_samples:
          - { labels: '{alertname="CairnNothingSaved"}', value: 1 }

  - name: a slow station without links is not silent itself, and its own report is the newest
    interval: 5m
    input_series:
      - { series: 'cairn_time_seconds{instance="north"}', values: -14400+300x72 }
      - { series: 'cairn_time_seconds{instance="south"}', values: 0+300x72 }
      - { series: 'cairn_fleet_report_age_seconds{instance="north",node="north",role="station"}', values: 0x72 }
      - { series: 'cairn_fleet_report_age_seconds{instance="north",node="west",role="station"}', values: 0+300x72 }
      - { series: 'cairn_fleet_report_age_seconds{instance="south",node="north",role="station"}', values: 0+300x72 }
      - { series: 'cairn_fleet_capacity_bytes{instance="north",node="north",role="station"}', values: 100x72 }
      - { series: 'cairn_fleet_capacity_bytes{instance="south",node="north",role="station"}', values: 100x72 }
      - { series: 'cairn_fleet_free_bytes{instance="north",node="north",role="station"}', values: 90x3 1x68 }
      - { series: 'cairn_fleet_free_bytes{instance="south",node="north",role="station"}', values: 90x72 }
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples: &slow_station_alerts
          - { labels: '{alertname="CairnClockWrong"}', value: 1 }
          - { labels: '{alertname="CairnDiskFilling",node="north"}', value: 1 }
          - { labels: '{alertname="CairnNodeSilent",node="west"}', value: 1 }
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 5h
        exp_samples: *slow_station_alerts

  - name: missed passes count by the newest report, and blind entries and old claims by their share at any station
    interval: 5m
    input_series:
      - { series: 'cairn_fleet_report_age_seconds{instance="north",node="dead",role="robot"}', values: 0+300x24 }
      - { series: 'cairn_fleet_capacity_bytes{instance="north",node="dead",role="robot"}', values: 100x24 }
      - { series: 'cairn_fleet_unreported_passes{instance="north",node="dead",role="robot"}', values: 0x5 1x5 2x5 3x6 }
      - { series: 'cairn_fleet_report_age_seconds{instance="north",node="rover",role="robot"}', values: 600x24 }
      - { series: 'cairn_fleet_capacity_bytes{instance="north",node="rover",role="robot"}', values: 100x24 }
      - { series: 'cairn_fleet_unreported_passes{instance="north",node="rover",role="robot"}', values: 2x24 }
      - { series: 'cairn_fleet_report_age_seconds{instance="south",node="rover",role="robot"}', values: 9000x24 }
      - { series: 'cairn_fleet_capacity_bytes{instance="south",node="rover",role="robot"}', values: 100x24 }
      - { series: 'cairn_fleet_unreported_passes{instance="south",node="rover",role="robot"}', values: 4x24 }
      - { series: 'cairn_fleet_blind_entries{instance="north",node="rover",role="robot"}', values: 0x17 1x6 }
      - { series: 'cairn_fleet_blind_entries{instance="south",node="rover",role="robot"}', values: 0x24 }
      - { series: 'cairn_fleet_recent_entries{instance="north",node="dead",role="robot"}', values: 2x24 }
      - { series: 'cairn_fleet_old_claim_entries{instance="north",node="dead",role="robot"}', values: 0x17 1x6 }
      - { series: 'cairn_fleet_recent_entries{instance="north",node="rover",role="robot"}', values: 2x24 }
      - { series: 'cairn_fleet_old_claim_entries{instance="north",node="rover",role="robot"}', values: 1x24 }
      - { series: 'cairn_fleet_recent_entries{instance="south",node="rover",role="robot"}', values: 1x24 }
      - { series: 'cairn_fleet_old_claim_entries{instance="south",node="rover",role="robot"}', values: 1x24 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 85m, exp_samples: [] }
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 100m
        exp_samples:
          - { labels: '{alertname="CairnBlindEntries"}', value: 1 }
          - { labels: '{alertname="CairnEntryClaimsOld"}', value: 1 }
          - { labels: '{alertname="CairnPassesMissed",node="dead"}', value: 1 }
