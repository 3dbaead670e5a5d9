# Prometheus rules. docs/runbook.md has an entry for each alert.
groups:
  - name: adrollup
    rules:
      - record: adrollup:disk_full_in_days
        expr: adrollup_disk_usable_bytes / -(deriv(adrollup_disk_usable_bytes[6h]) < 0) / 86400

      - alert: NodeDown
        expr: up{job="adrollup"} == 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: NodeNotReady
        expr: adrollup_ready == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up"

      - alert: SiteDelayed
        expr: |
          max by (site) (
            min by (site, group, shard) (
              adrollup_watermark_lag_seconds * on (instance) group_left (shard) (adrollup_replica_answering == 1)
            )
          ) > scalar(max(adrollup_max_lag_seconds))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Reports are partial because {{ $labels.site }} is delayed"

      - alert: BacklogGrowing
        expr: max by (instance, job) (delta(adrollup_backlog_batches[10m])) > 1000
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} folds events more slowly than they arrive"

      - alert: LogRangeUnavailable
        expr: max by (group) (adrollup_mirror_range_unavailable) == 1
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "No reachable node of {{ $labels.group }} stores a range that a shard lacks"

      - alert: RetiredSiteHoldsEvents
        expr: max(adrollup_retired_uncounted_batches) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A retired or lost site holds events that no report counts"

      - alert: PushbackSoon
        expr: adrollup_log_pushback_seconds < 6 * 3600
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses events within six hours"

      - alert: WritesRefused
        expr: adrollup_log_refusing_writes == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses all events"

      - alert: DiskFillingUp
        expr: |
          adrollup:disk_full_in_days < 3
          or adrollup_disk_usable_bytes / adrollup_disk_size_bytes < 0.05
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within three days"

      - alert: LogCopiesMissing
        expr: max by (instance, job, peer) (adrollup_log_missing_batches > 1000 or adrollup_log_peer_reachable == 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not in sync with {{ $labels.peer }}"

      - alert: ReplicaMissing
        expr: min by (peer) (adrollup_replica_peer_ready) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A shard runs without its replica {{ $labels.peer }}"

      - alert: StoreCannotWrite
        expr: adrollup_store_write_failing == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The store of {{ $labels.instance }} cannot write to its disk"

      - alert: EventsConflict
        expr: max(increase(adrollup_conflicts_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Events were sent again with different fields"

      - alert: FileCorrupt
        expr: |
          max_over_time(adrollup_store_corrupt[1h]) == 1
          or increase(adrollup_log_corrupt_files_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found a corrupt or missing file"

      - alert: RequestsRefused
        expr: |
          sum by (route) (rate(adrollup_http_errors_total{status=~"429|503", route!="GET /readyz"}[5m]))
          / sum by (route) (rate(adrollup_http_request_duration_seconds_count[5m])) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 2% of {{ $labels.route }} is refused"

      - alert: SqlConnectionsNearLimit
        expr: adrollup_sql_connections > 0.8 * adrollup_sql_max_connections
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses more than 80% of sql_max_connections"

      - alert: ReportsSlow
        expr: |
          sum(rate(adrollup_http_request_duration_seconds_bucket{route="POST /v1/query", le="3.0"}[5m]))
          / sum(rate(adrollup_http_request_duration_seconds_count{route="POST /v1/query"}[5m])) < 0.99
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of reports take over 3 s"

      - alert: InternalErrors
        expr: time() - max by (instance, job) (max_over_time(adrollup_http_last_error_timestamp_seconds{status="500"}[15m])) < 900
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answers with status 500"

      - alert: EventsRejected
        expr: time() - max by (code) (max_over_time(adrollup_ingest_last_rejection_timestamp_seconds[30m])) < 1800
        labels: {severity: warning}
        annotations:
          summary: "Events were rejected with {{ $labels.code }}"

      - alert: SenderRefused
        expr: |
          time() - max by (code) (max_over_time(
            adrollup_http_last_error_timestamp_seconds{route="POST /v1/events", status=~"400|401|403|413|415"}[30m]
          )) < 1800
        labels: {severity: critical}
        annotations:
          summary: "A sender was refused with {{ $labels.code }}"

      # A token that lasts under a day is renewed by a program; SenderRefused reports its failure.
      - alert: TokenExpiring
        expr: |
          min by (subject, token_id) (
            adrollup_ingest_token_expiry_timestamp_seconds - time()
            < clamp_max((adrollup_ingest_token_lifetime_seconds >= 86400) / 4, 14 * 86400)
          )
        labels: {severity: warning}
        annotations:
          summary: "The token of sender {{ $labels.subject }} expires soon"

      - alert: CertificateExpiring
        expr: adrollup_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 30 days"

      - alert: TopologyOutdated
        expr: adrollup_topology_version < scalar(max(adrollup_topology_version))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks the newest topology"

      - alert: BackupsDisabled
        expr: max(adrollup_backup_enabled) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The cluster writes no backups"

      - alert: BackupOverdue
        expr: time() - adrollup_backup_last_success_timestamp_seconds > 2 * adrollup_backup_interval_seconds
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The shard of {{ $labels.instance }} has no recent backup"

      - alert: ArchiveFailing
        expr: increase(adrollup_archive_failures_total[10m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "Requests of {{ $labels.instance }} to the archive fail"

      - alert: SealingStalled
        expr: adrollup_seal_due_days > 0 and increase(adrollup_seal_builds_total[1h]) + increase(adrollup_seal_adoptions_total[1h]) == 0
        for: 3h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not seal its closed days"

      - alert: SealInvalid
        expr: increase(adrollup_seal_invalid_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has rejected the files of a sealed day"

      - alert: ArchiveCorrupt
        expr: adrollup_archive_corrupt_segments > 0
        labels: {severity: critical}
        annotations:
          summary: "Archived rows of {{ $labels.instance }} are missing or corrupt"

      - alert: MetadataQuorumLost
        expr: sum(adrollup_metadata_can_vote) < 2
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Fewer than two metadata voters are available, so statements and catalog uploads fail"

      - alert: ZoneUnavailable
        expr: |
          max by (zone) (adrollup_zone_nodes{zone!=""})
          unless on (zone) (adrollup_zone_info and on (instance) adrollup_replica_peer_ready == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No node of zone {{ $labels.zone }} both answers and reaches another zone"

      - alert: ArchiveScrubOverdue
        expr: adrollup_archive_scrub_age_seconds > 2 * adrollup_archive_scrub_interval_seconds
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "An archived file of {{ $labels.instance }} is unverified for over two scrub intervals"

      - alert: StorageNotReclaimed
        expr: max(adrollup_backup_reclaim_pending) > 0 or max(adrollup_archive_pinned_segments) > 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "A takeover, a drill or a previous backup_url keeps objects that this cluster does not need"

      - alert: ReconciliationDifferences
        expr: max(adrollup_reconciliation_differences) > 0
        labels: {severity: warning}
        annotations:
          summary: "The last reconciliation found differences"

      - alert: ReconciliationOverdue
        expr: time() - (max(adrollup_reconciliation_last_success_timestamp_seconds) or 0 * max(adrollup_reconciliation_differences)) > 3600
        for: 3h
        labels: {severity: warning}
        annotations:
          summary: "No reconciliation has completed for hours"

      - alert: ClockSkew
        expr: abs(adrollup_clock_timestamp_seconds - timestamp(adrollup_clock_timestamp_seconds)) > 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is wrong"

      - alert: ZoneRulesDiffer
        expr: count(count by (version) (adrollup_zone_rules_info)) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Nodes have different versions of the time zone rules"

      - alert: UpgradeUnfinished
        expr: max(adrollup_feature_level) < max(adrollup_supported_feature_level)
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The feature level has not been raised since an upgrade"

      - alert: TrafficDropped
        expr: |
          sum by (site) (rate(adrollup_log_acknowledged_events_total[10m]))
            < 0.25 * (sum by (site) (rate(adrollup_log_acknowledged_events_total[10m] offset 1h)) > 1)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} receives under a quarter of its events of an hour ago"
