# Run with: promtool test rules alerts-test.yaml
rule_files: [alerts.yaml]
tests:
  - name: a healthy cluster raises no alert
    interval: 1m
    input_series:
      - {series: 'up{instance="n",job="adrollup"}', values: 1+0x45}
      - {series: 'adrollup_metadata_can_vote{instance="n",job="adrollup"}', values: 1+0x45}
      - {series: 'adrollup_metadata_can_vote{instance="m",job="adrollup"}', values: 1+0x45}
      - {series: 'adrollup_zone_nodes{instance="n",job="adrollup",zone="x"}', values: 1+0x45}
      - {series: 'adrollup_zone_nodes{instance="n",job="adrollup",zone=""}', values: 2+0x45}
      - {series: 'adrollup_zone_info{instance="n",job="adrollup",zone="x"}', values: 1+0x45}
      - {series: 'adrollup_ready{instance="n",job="adrollup"}', values: 1+0x45}
      - {series: 'adrollup_watermark_lag_seconds{instance="n",job="adrollup",site="east",group="east"}', values: 1+0x45}
      - {series: 'adrollup_replica_answering{instance="n",job="adrollup",shard="0"}', values: 1+0x45}
      - {series: 'adrollup_max_lag_seconds{instance="n",job="adrollup"}', values: 15+0x45}
      - {series: 'adrollup_backlog_batches{instance="n",job="adrollup"}', values: 90000-500x45}
      - {series: 'adrollup_mirror_range_unavailable{instance="n",job="adrollup",group="east"}', values: 0+0x45}
      - {series: 'adrollup_retired_uncounted_batches{instance="n",job="adrollup"}', values: 0+0x45}
      - {series: 'adrollup_zone_rules_info{instance="n",job="adrollup",version="2026f"}', values: 1+0x45}
      - {series: 'adrollup_zone_rules_info{instance="m",job="adrollup",version="2026f"}', values: 1+0x45}
      - {series: 'adrollup_feature_level{instance="n",job="adrollup"}', values: 2+0x45}
      - {series: 'adrollup_supported_feature_level{instance="n",job="adrollup"}', values: 2+0x45}
      - {series: 'adrollup_log_pushback_seconds{instance="n",job="adrollup"}', values: 86400+0x45}
      - {series: 'adrollup_log_refusing_writes{instance="n",job="adrollup"}', values: 0+0x45}
      - {series: 'adrollup_disk_usable_bytes{instance="n",job="adrollup"}', values: 90000-1x45}
      - {series: 'adrollup_disk_size_bytes{instance="n",job="adrollup"}', values: 100000+0x45}
      - {series: 'adrollup_log_missing_batches{instance="n",job="adrollup",peer="east-2"}', values: 3+0x45}
      - {series: 'adrollup_replica_peer_ready{instance="n",job="adrollup",peer="central-2"}', values: 1+0x45}
      - {series: 'adrollup_store_corrupt{instance="n",job="adrollup"}', values: 0+0x45}
      - {series: 'adrollup_store_write_failing{instance="n",job="adrollup"}', values: 0+0x45}
      - {series: 'adrollup_conflicts_total{instance="n",job="adrollup"}', values: 4+0x45}
      - {series: 'adrollup_http_errors_total{instance="n",job="adrollup",route="POST /v1/events",status="429"}', values: 0+1x45}
      - {series: 'adrollup_http_request_duration_seconds_count{instance="n",job="adrollup",route="POST /v1/events"}', values: 0+100x45}
      - {series: 'adrollup_http_request_duration_seconds_bucket{instance="n",job="adrollup",route="POST /v1/query",le="3.0"}', values: 0+100x45}
      - {series: 'adrollup_sql_connections{instance="n",job="adrollup"}', values: 400+0x45}
      - {series: 'adrollup_sql_max_connections{instance="n",job="adrollup"}', values: 500+0x45}
      - {series: 'adrollup_http_request_duration_seconds_count{instance="n",job="adrollup",route="POST /v1/query"}', values: 0+100x45}
      - {series: 'adrollup_http_last_error_timestamp_seconds{instance="n",job="adrollup",status="500"}', values: 60+0x45}
      - {series: 'adrollup_http_last_error_timestamp_seconds{instance="n",job="adrollup",route="POST /v1/events",status="401",code="token_expired"}', values: 60+0x45}
      - {series: 'adrollup_ingest_last_rejection_timestamp_seconds{instance="n",job="adrollup",code="event_too_late"}', values: 60+0x45}
      - {series: 'adrollup_ingest_token_expiry_timestamp_seconds{instance="n",job="adrollup",subject="shipper",token_id="t"}', values: 1296000+0x45}
      - {series: 'adrollup_ingest_token_lifetime_seconds{instance="n",job="adrollup",subject="shipper",token_id="t"}', values: 7776000+0x45}
      - {series: 'adrollup_ingest_token_expiry_timestamp_seconds{instance="n",job="adrollup",subject="renewed",token_id="u"}', values: 3000+0x45}
      - {series: 'adrollup_ingest_token_lifetime_seconds{instance="n",job="adrollup",subject="renewed",token_id="u"}', values: 3600+0x45}
      - {series: 'adrollup_certificate_expiry_timestamp_seconds{instance="n",job="adrollup"}', values: 86400000+0x45}
      - {series: 'adrollup_topology_version{instance="n",job="adrollup"}', values: 2+0x45}
      - {series: 'adrollup_topology_version{instance="m"}', values: 2+0x45}
      - {series: 'adrollup_backup_last_success_timestamp_seconds{instance="n",job="adrollup"}', values: 0+60x45}
      - {series: 'adrollup_backup_interval_seconds{instance="n",job="adrollup"}', values: 60+0x45}
      - {series: 'adrollup_archive_failures_total{instance="n",job="adrollup"}', values: 2+0x45}
      - {series: 'adrollup_archive_corrupt_segments{instance="n",job="adrollup"}', values: 0+0x45}
      - {series: 'adrollup_archive_scrub_age_seconds{instance="n",job="adrollup"}', values: 110+0x45}
      - {series: 'adrollup_archive_scrub_interval_seconds{instance="n",job="adrollup"}', values: 60+0x45}
      - {series: 'adrollup_archive_pinned_segments{instance="n",job="adrollup"}', values: 0+0x45}
      - {series: 'adrollup_backup_reclaim_pending{instance="n",job="adrollup"}', values: 0+0x45}
      - {series: 'adrollup_reconciliation_differences{instance="n",job="adrollup"}', values: 0+0x45}
      - {series: 'adrollup_reconciliation_last_success_timestamp_seconds{instance="n",job="adrollup"}', values: 0+60x45}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 45m, exp_samples: []}

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'adrollup_zone_nodes{instance="n",job="adrollup",zone="isolated"}', values: 1+0x45}
      - {series: 'adrollup_zone_nodes{instance="n",job="adrollup",zone="stopped"}', values: 1+0x45}
      - {series: 'adrollup_zone_info{instance="n",job="adrollup",zone="isolated"}', values: 1+0x45}
      - {series: 'up{instance="n",job="adrollup"}', values: 0+0x45}
      - {series: 'adrollup_ready{instance="n",job="adrollup"}', values: 0+0x45}
      - {series: 'adrollup_watermark_lag_seconds{instance="n",job="adrollup",site="east",group="east"}', values: 60+0x45}
      - {series: 'adrollup_replica_answering{instance="n",job="adrollup",shard="0"}', values: 1+0x45}
      - {series: 'adrollup_max_lag_seconds{instance="n",job="adrollup"}', values: 15+0x45}
      - {series: 'adrollup_backlog_batches{instance="n",job="adrollup"}', values: 0+500x45}
      - {series: 'adrollup_mirror_range_unavailable{instance="n",job="adrollup",group="east"}', values: 1+0x45}
      - {series: 'adrollup_retired_uncounted_batches{instance="n",job="adrollup"}', values: 1+0x45}
      - {series: 'adrollup_log_pushback_seconds{instance="n",job="adrollup"}', values: 7200+0x45}
      - {series: 'adrollup_log_refusing_writes{instance="n",job="adrollup"}', values: 1+0x45}
      - {series: 'adrollup_disk_usable_bytes{instance="n",job="adrollup"}', values: 90000-50x45}
      - {series: 'adrollup_disk_size_bytes{instance="n",job="adrollup"}', values: 100000+0x45}
      - {series: 'adrollup_log_missing_batches{instance="n",job="adrollup",peer="east-2"}', values: 5000+0x45}
      - {series: 'adrollup_replica_peer_ready{instance="n",job="adrollup",peer="central-2"}', values: 0+0x45}
      - {series: 'adrollup_store_corrupt{instance="n",job="adrollup"}', values: 1+0x45}
      - {series: 'adrollup_store_write_failing{instance="n",job="adrollup"}', values: 1+0x45}
      - {series: 'adrollup_conflicts_total{instance="n",job="adrollup"}', values: 0+0x30 1+0x14}
      - {series: 'adrollup_http_errors_total{instance="n",job="adrollup",route="POST /v1/events",status="429"}', values: 0+10x45}
      - {series: 'adrollup_http_request_duration_seconds_count{instance="n",job="adrollup",route="POST /v1/events"}', values: 0+100x45}
      - {series: 'adrollup_http_request_duration_seconds_bucket{instance="n",job="adrollup",route="POST /v1/query",le="3.0"}', values: 0+90x45}
      - {series: 'adrollup_sql_connections{instance="n",job="adrollup"}', values: 401+0x45}
      - {series: 'adrollup_sql_max_connections{instance="n",job="adrollup"}', values: 500+0x45}
      - {series: 'adrollup_http_request_duration_seconds_count{instance="n",job="adrollup",route="POST /v1/query"}', values: 0+100x45}
      # One burst at minute 35 creates these three series, and a restart ends them.
      - {series: 'adrollup_http_last_error_timestamp_seconds{instance="n",job="adrollup",status="500"}', values: _x35 2100 stale}
      - {series: 'adrollup_http_last_error_timestamp_seconds{instance="n",job="adrollup",route="POST /v1/events",status="401",code="token_expired"}', values: _x35 2100 stale}
      - {series: 'adrollup_ingest_last_rejection_timestamp_seconds{instance="n",job="adrollup",code="event_too_late"}', values: _x35 2100 stale}
      - {series: 'adrollup_ingest_token_expiry_timestamp_seconds{instance="n",job="adrollup",subject="shipper",token_id="t"}', values: 1123200+0x45}
      - {series: 'adrollup_ingest_token_lifetime_seconds{instance="n",job="adrollup",subject="shipper",token_id="t"}', values: 7776000+0x45}
      - {series: 'adrollup_certificate_expiry_timestamp_seconds{instance="n",job="adrollup"}', values: 864000+0x45}
      - {series: 'adrollup_topology_version{instance="n",job="adrollup"}', values: 1+0x45}
      - {series: 'adrollup_topology_version{instance="m"}', values: 2+0x45}
      - {series: 'adrollup_backup_last_success_timestamp_seconds{instance="n",job="adrollup"}', values: 0+0x45}
      - {series: 'adrollup_backup_interval_seconds{instance="n",job="adrollup"}', values: 60+0x45}
      - {series: 'adrollup_archive_failures_total{instance="n",job="adrollup"}', values: 0+60x45}
      - {series: 'adrollup_seal_due_days{instance="n",job="adrollup"}', values: 1+0x250}
      - {series: 'adrollup_seal_builds_total{instance="n",job="adrollup"}', values: 2+0x250}
      - {series: 'adrollup_seal_adoptions_total{instance="n",job="adrollup"}', values: 2+0x250}
      - {series: 'adrollup_seal_invalid_total{instance="n",job="adrollup"}', values: 0+1x45}
      - {series: 'adrollup_archive_corrupt_segments{instance="n",job="adrollup"}', values: 1+0x45}
      - {series: 'adrollup_archive_scrub_age_seconds{instance="n",job="adrollup"}', values: 130+0x45}
      - {series: 'adrollup_archive_scrub_interval_seconds{instance="n",job="adrollup"}', values: 60+0x45}
      - {series: 'adrollup_backup_enabled{instance="n",job="adrollup"}', values: 0+0x45}
      - {series: 'adrollup_backup_reclaim_pending{instance="n",job="adrollup"}', values: 1+0x1450}
      - {series: 'adrollup_reconciliation_differences{instance="n",job="adrollup"}', values: 2+0x250}
      - {series: 'adrollup_metadata_can_vote{instance="n",job="adrollup"}', values: 1+0x45}
    alert_rule_test:
      - alertname: NodeDown
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, instance: n, job: adrollup}
            exp_annotations: {summary: "n does not answer"}
      - alertname: NodeNotReady
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, instance: n, job: adrollup}
            exp_annotations: {summary: "n has not caught up"}
      - alertname: SiteDelayed
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: critical, site: east}
            exp_annotations: {summary: "Reports are partial because east is delayed"}
      - alertname: BacklogGrowing
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, instance: n, job: adrollup}
            exp_annotations: {summary: "n folds events more slowly than they arrive"}
      - alertname: LogRangeUnavailable
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: critical, group: east}
            exp_annotations: {summary: "No reachable node of east stores a range that a shard lacks"}
      - alertname: RetiredSiteHoldsEvents
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A retired or lost site holds events that no report counts"}
      - alertname: PushbackSoon
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: critical, instance: n, job: adrollup}
            exp_annotations: {summary: "n refuses events within six hours"}
      - alertname: WritesRefused
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: critical, instance: n, job: adrollup}
            exp_annotations: {summary: "n refuses all events"}
      - alertname: DiskFillingUp
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, instance: n, job: adrollup}
            exp_annotations: {summary: "The disk of n is nearly full, or will be within three days"}
      - alertname: LogCopiesMissing
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, instance: n, job: adrollup, peer: east-2}
            exp_annotations: {summary: "n is not in sync with east-2"}
      - alertname: ReplicaMissing
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, peer: central-2}
            exp_annotations: {summary: "A shard runs without its replica central-2"}
      - alertname: StoreCannotWrite
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, instance: n, job: adrollup}
            exp_annotations: {summary: "The store of n cannot write to its disk"}
      - alertname: EventsConflict
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Events were sent again with different fields"}
      - alertname: FileCorrupt
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, instance: n, job: adrollup}
            exp_annotations: {summary: "n found a corrupt or missing file"}
      - alertname: RequestsRefused
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, route: POST /v1/events}
            exp_annotations: {summary: "More than 2% of POST /v1/events is refused"}
      - alertname: SqlConnectionsNearLimit
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, instance: n, job: adrollup}
            exp_annotations: {summary: "n uses more than 80% of sql_max_connections"}
      - alertname: ReportsSlow
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "More than 1% of reports take over 3 s"}
      - alertname: InternalErrors
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, instance: n, job: adrollup}
            exp_annotations: {summary: "n answers with status 500"}
      - alertname: EventsRejected
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, code: event_too_late}
            exp_annotations: {summary: "Events were rejected with event_too_late"}
      - alertname: SenderRefused
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: critical, code: token_expired}
            exp_annotations: {summary: "A sender was refused with token_expired"}
      - alertname: TokenExpiring
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, subject: shipper, token_id: t}
            exp_annotations: {summary: "The token of sender shipper expires soon"}
      - alertname: CertificateExpiring
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, instance: n, job: adrollup}
            exp_annotations: {summary: "A certificate of n expires within 30 days"}
      - alertname: TopologyOutdated
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, instance: n, job: adrollup}
            exp_annotations: {summary: "n lacks the newest topology"}
      - alertname: BackupsDisabled
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The cluster writes no backups"}
      - alertname: BackupOverdue
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, instance: n, job: adrollup}
            exp_annotations: {summary: "The shard of n has no recent backup"}
      - alertname: ArchiveFailing
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, instance: n, job: adrollup}
            exp_annotations: {summary: "Requests of n to the archive fail"}
      - alertname: SealingStalled
        eval_time: 245m
        exp_alerts:
          - exp_labels: {severity: warning, instance: n, job: adrollup}
            exp_annotations: {summary: "n does not seal its closed days"}
      - alertname: SealInvalid
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, instance: n, job: adrollup}
            exp_annotations: {summary: "n has rejected the files of a sealed day"}
      - alertname: ArchiveCorrupt
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: critical, instance: n, job: adrollup}
            exp_annotations: {summary: "Archived rows of n are missing or corrupt"}
      - alertname: MetadataQuorumLost
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Fewer than two metadata voters are available, so statements and catalog uploads fail"}
      - alertname: ZoneUnavailable
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: critical, zone: isolated}
            exp_annotations: {summary: "No node of zone isolated both answers and reaches another zone"}
          - exp_labels: {severity: critical, zone: stopped}
            exp_annotations: {summary: "No node of zone stopped both answers and reaches another zone"}
      - alertname: ArchiveScrubOverdue
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, instance: n, job: adrollup}
            exp_annotations: {summary: "An archived file of n is unverified for over two scrub intervals"}
      - alertname: StorageNotReclaimed
        eval_time: 1445m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A takeover, a drill or a previous backup_url keeps objects that this cluster does not need"}
      - alertname: ReconciliationDifferences
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The last reconciliation found differences"}
      - alertname: ReconciliationOverdue
        eval_time: 250m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "No reconciliation has completed for hours"}

  - interval: 1m
    input_series:
      - {series: 'adrollup_clock_timestamp_seconds{instance="exact"}', values: 0+60x10}
      - {series: 'adrollup_clock_timestamp_seconds{instance="fast"}', values: 3+60x10}
    alert_rule_test:
      - alertname: ClockSkew
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, instance: fast}
            exp_annotations: {summary: "The clock of fast is wrong"}

  - interval: 1m
    input_series:
      - {series: 'adrollup_zone_rules_info{instance="old",version="2026a"}', values: 1+0x370}
      - {series: 'adrollup_zone_rules_info{instance="new",version="2026f"}', values: 1+0x370}
      - {series: 'adrollup_feature_level{instance="new"}', values: 1+0x370}
      - {series: 'adrollup_supported_feature_level{instance="new"}', values: 2+0x370}
    alert_rule_test:
      - alertname: ZoneRulesDiffer
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Nodes have different versions of the time zone rules"}
      - alertname: UpgradeUnfinished
        eval_time: 365m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The feature level has not been raised since an upgrade"}

  - interval: 1m
    input_series:
      - {series: 'adrollup_log_acknowledged_events_total{site="silent",instance="a"}', values: 0+600x90 54000+0x30}
      - {series: 'adrollup_log_acknowledged_events_total{site="failover",instance="b"}', values: 0+600x90 54000+0x30}
      - {series: 'adrollup_log_acknowledged_events_total{site="failover",instance="c"}', values: 0+0x90 0+600x30}
    alert_rule_test:
      - alertname: TrafficDropped
        eval_time: 118m
        exp_alerts:
          - exp_labels: {severity: warning, site: silent}
            exp_annotations: {summary: "silent receives under a quarter of its events of an hour ago"}
