# Prometheus alert rules for a fleet. Scrape every station in a job named `cairn`; docs/monitoring.md shows how.
#
# Each station reports on the whole fleet, so the rules take each node's newest report: a cut-off station neither
# makes 400 robots look silent, nor hides one that has filled since.
# `last_over_time` keeps a failed scrape from restarting an alert's waiting time.

groups:
  - name: cairn
    rules:
      # A station without links cannot see that its clock is slow. Ages and remaining times are therefore judged by the
      # station's clock or by Prometheus's, whichever is later.
      - record: cairn:clock_lag_seconds
        expr: clamp_min(timestamp(cairn_time_seconds) - cairn_time_seconds, 0)

      # A station's report of itself is made at the scrape, and is the only one whose age stays 0.
      - record: cairn:report_age_seconds
        expr: >
          cairn_fleet_report_age_seconds{role="station"} and max_over_time(cairn_fleet_report_age_seconds[10m]) == 0
          or cairn_fleet_report_age_seconds + on (instance) group_left cairn:clock_lag_seconds
          or cairn_fleet_report_age_seconds

      - record: cairn:outdated_report
        expr: >
          cairn:report_age_seconds > on (node) group_left
          min by (node) (cairn:report_age_seconds and cairn_fleet_capacity_bytes)

      - alert: CairnNodeSilent
        expr: min by (node, role) (cairn:report_age_seconds) > 3 * 3600
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "No station has a report of {{ $labels.node }} from the last 3 hours."

      - alert: CairnPassesMissed
        expr: max by (node, role) (cairn_fleet_unreported_passes unless on (instance, node) cairn:outdated_report) >= 3
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has sent no report in {{ $value }} planned passes, although their satellites have reported since."

      # A large fleet always has some entries without notice, so these two go by shares.
      - record: cairn:recent_entries
        expr: sum(max by (node) (last_over_time(cairn_fleet_recent_entries[10m])))

      - alert: CairnBlindEntries
        expr: sum(max by (node) (last_over_time(cairn_fleet_blind_entries[10m]))) / cairn:recent_entries > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the recent entries had under half of their ground's hazards. `cairn entries --poorly-supplied` says where and why."

      - alert: CairnEntryClaimsOld
        expr: sum(max by (node) (last_over_time(cairn_fleet_old_claim_entries[10m]))) / cairn:recent_entries > 0.25
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the recent entries had no claim from the last two contact cycles, so those robots' checks failed."

      - record: cairn:waiting_observations
        expr: >
          sum(cairn_unsaved_observations
          or cairn_fleet_backlog_observations{role="robot"} unless on (instance, node) cairn:outdated_report)

      # A robot releases an observation once any two stations have it, so this holds for a split fleet too.
      - record: cairn:release_timestamp_seconds
        expr: >
          time() - min(cairn_fleet_release_age_seconds + on (instance) group_left cairn:clock_lag_seconds)

      # Robots release nothing while stations save again what a wipe or revocation has left at one of them, and report
      # late. So a rise of the highest count is progress too, after a fall from its minimum. Any other count also rises
      # when a station refills its disk.
      - alert: CairnNothingSaved
        expr: >
          min_over_time(cairn:waiting_observations[2h]) > 0
          and max(cairn_saved_observations) <= max(cairn_saved_observations offset 2h and cairn_saved_observations)
          unless (max(cairn_saved_observations) < max(cairn_saved_observations offset 2h and cairn_saved_observations))
          > min_over_time(max(cairn_saved_observations)[2h:])
          unless max_over_time(cairn:release_timestamp_seconds[2h]) > time() - 2 * 3600
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Observations have been waiting for 2 hours, and none has reached two stations."

      - alert: CairnDiskFilling
        expr: >
          max by (node, role) (cairn_fleet_free_bytes
          / clamp_min(cairn_fleet_nominal_capacity_bytes or cairn_fleet_capacity_bytes, 1)
          unless on (instance, node) cairn:outdated_report) < 0.2
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: "Data that {{ $labels.node }} cannot evict, or other files, fill over 80% of its storage. A full robot refuses captures."

      - alert: CairnCatchUpStuck
        expr: last_over_time(cairn_catching_up[10m]) == 1
        for: 3h
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has been catching up for 3 hours, and refuses listings. Check its links and its space."

      - alert: CairnClaimsAtRisk
        expr: last_over_time(cairn_unheard_stations[10m]) >= last_over_time(cairn_max_unheard_stations[10m])
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: >-
            {{ $labels.instance }} cannot hear
            {{ range printf `cairn_station_unheard{instance=%q}` $labels.instance | query }}{{ .Labels.station }} {{ end }}- with one more
            unheard station, or already, robots' checks fail. Reconnect or revoke each silent station.

      - alert: CairnClaimsStopped
        # Without terrestrial links, claims are cycles old although every state arrives as planned.
        expr: >
          last_over_time(cairn_time_seconds[10m]) - last_over_time(cairn_claim_timestamp_seconds[10m]) > 600
          and (
            last_over_time(cairn_claim_timestamp_seconds[10m]) == 0
            or last_over_time(cairn_unheard_stations[10m]) > last_over_time(cairn_max_unheard_stations[10m])
          )
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: >-
            {{ $labels.instance }} gives no current claims, so robots' checks fail. It cannot hear
            {{ range printf `cairn_station_unheard{instance=%q}` $labels.instance | query }}{{ .Labels.station }} {{ end }}- reconnect
            or revoke each silent station, or raise max_unheard_stations.

      - alert: CairnRolloutStalled
        expr: >
          max by (node, role) (cairn_fleet_manifest_number unless on (instance, node) cairn:outdated_report)
          < scalar(max(cairn_manifest_number))
          or max by (node, role) (cairn_fleet_manifest_version_sum unless on (instance, node) cairn:outdated_report)
          < scalar(max(cairn_fleet_manifest_version_sum{role="station"}))
          or max by (node, role) (cairn_fleet_plan_number unless on (instance, node) cairn:outdated_report)
          < scalar(max(cairn_plan_number))
        for: 3h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has lacked the newest manifest or plan for 3 hours."

      - alert: CairnPlanExpiring
        expr: >
          min(max by (node) ((cairn_fleet_plan_remaining_seconds - on (instance) group_left cairn:clock_lag_seconds
          or cairn_fleet_plan_remaining_seconds)
          unless on (instance) cairn_plan_number < scalar(max(cairn_plan_number))))
          < 48 * 3600 or min(cairn_plan_number) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The contact plan of some node ends within 48 hours, or there is none. Publish the next plan."

      - alert: CairnReplicationLate
        expr: max(cairn_replication_lag_seconds) > 2 * max(cairn_cycle_seconds)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Some station has lacked saved observations for over two contact cycles."

      - alert: CairnObservationsLost
        expr: max by (node, role) (cairn_fleet_lost_observations unless on (instance, node) cairn:outdated_report) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} has lost the only copy of unsaved observations to corruption."

      - alert: CairnKeyRunsTwice
        expr: max by (node, role) (last_over_time(cairn_fleet_key_runs_twice[10m])) == 1
        labels: { severity: critical }
        annotations:
          summary: "Two processes use the key of {{ $labels.node }}, and displace each other's intents. Stop the copy, or revoke the node."

      - alert: CairnClockWrong
        expr: >
          min by (node, role) (abs(cairn_fleet_clock_error_seconds) unless on (instance, node) cairn:outdated_report) > 120
          or last_over_time(cairn:clock_lag_seconds[10m]) > 120
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: >-
            The clock of {{ if $labels.node }}{{ $labels.node }} differs from its peers'
            {{- else }}{{ $labels.instance }} is behind that of Prometheus{{ end }} by over 2 minutes.

      - alert: CairnArchiveFailing
        expr: last_over_time(cairn_archive_failing[10m]) == 1
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot use all of its object store. Its receipts for the affected payloads are void until it can read them."

      - alert: CairnArchiveUnverified
        expr: last_over_time(cairn_archive_check_age_seconds[10m]) > last_over_time(cairn_archive_scrub_period_seconds[10m])
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not verified every pack within its scrub period."

      - alert: CairnPayloadsDamaged
        expr: >
          increase(cairn_quarantined_total[1d]) > 0 or cairn_quarantined_total > 0 unless cairn_quarantined_total offset 1d
          or increase(cairn_archive_damaged_objects_total[1d]) > 0
          or cairn_quarantine_files > min_over_time(cairn_quarantine_files[1d])
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has found damaged or missing payloads or packs. Check its disk and its bucket's lifecycle rules."

      - alert: CairnCertificateExpiring
        expr: (cairn_certificate_remaining_seconds - cairn:clock_lag_seconds or cairn_certificate_remaining_seconds) < 21 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The API certificate of {{ $labels.instance }} expires within 21 days."

      - alert: CairnStationDown
        expr: up{job="cairn"} == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
