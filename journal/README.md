# Journal

Each file listed here records one design decision: the problem, the options with their measurements, and what failed.
A file describes the code as it was when the decision was made; [the manual](../README.md#documentation) describes it as it is.

[bugs/](bugs) has one file for each bug, named after its symptom. [options/](options) has the designs that lost, as patches.

## The system as a whole

- [Baseline](baseline.md)
- [One injected environment](injected-environment.md)
- [Protocol state among the settings](protocol-state.md)
- [Start-up and idle cost of a node](node-startup.md)
- [Small installations](small-installations.md)
- [The garbage collector](garbage-collector.md)
- [Central nodes ran out of memory](central-memory-budget.md)
- [A central node on a full disk](full-disk.md)
- [Authentication of nodes, topologies and clients](security.md)
- [Upgrades are one-way](one-way-upgrades.md)

## Ingest

- [The batch format](batch-format.md)
- [Parsing request bodies](ingest-parsing.md)
- [A fast path for flat NDJSON lines](flat-line-parser.md)
- [Columnar batches from the Java client](columnar-ingest.md)
- [The Java client and the loaders](java-client.md)
- [Reading files as their writers save them](input-rules.md)
- [Declared dimensions, types and amounts](declared-schema.md)
- [Small requests](small-requests.md)
- [One sender must not delay the others](hard-senders.md)
- [Noticing events that never arrive](sender-alerts.md)
- [CPU cost per event, over all six copies](ingest-cost.md)
- [Ingest with many dimensions or page URLs](wide-ingest-cost.md)
- [Where ingest lost half its speed since 0.1.0](ingest-regression.md)

## Site log

- [A site log without a leader](leaderless-log.md)
- [Disk trust and removed sites](disk-trust.md)
- [CPU cost of a site node](site-cost.md)
- [Fewer hand-offs on a site node](site-hand-offs.md)
- [Acknowledgement latency against Kafka](kafka-comparison.md)

## Mirroring and replication

- [Mirror lanes and pacing](mirror-lanes.md)
- [One mirror for each group, with workers](mirror-workers.md)
- [Slow mirrors, and a watermark that was minutes old on a healthy link](slow-mirrors.md)
- [The pace of a replay](replay-pace.md)
- [Joining batches before the split](joined-frames.md)
- [How a replica catches up](replica-repair.md)
- [A lagging replica reads its peer's log](handoff-log.md)
- [Wrong clocks, and reading your own write](wrong-clocks.md)

## Storage

- [Storage layout and deduplication](storage-layout.md)
- [The first saved copy wins](first-saved-copy.md)
- [Identity filters divided by time](filters-by-time.md)
- [An event's cost by stage, against its roofline](fold-cost.md)
- [Day dictionaries](day-dictionaries.md)
- [Sealed days](sealed-days.md)
- [Cubes](cubes.md)
- [When to build cubes](cube-compaction.md)
- [Cubes from cubes](summed-cubes.md)
- [Which mappings keep MADV_RANDOM](page-cache-advice.md)

## Queries

- [Query kernels and top-N on one shard](query-kernels.md)
- [The cost of expensive ad hoc queries](ad-hoc-tail.md)
- [The CPU cost of a dashboard query](dashboard-query-cost.md)
- [Merging groups across shards and dictionaries](shard-merge.md)
- [Hedging and sessions](query-coordination.md)
- [Slow and stale replicas](slow-replicas.md)
- [The cost of a report's calls to the shards](report-round-trips.md)
- [Striped reports](striped-reports.md)
- [Admission control](query-admission.md)
- [Admitting a report once](admit-once.md)
- [Refusals for memory](query-memory.md)
- [Reports of all advertisers](billing-reports.md)
- [Time zone rules](time-zone-rules.md)

## Serving tables

- [The rollup lattice](rollup-lattice.md)
- [The format of serving tables](serving-format.md)
- [Building serving tables at scale](serving-builds.md)
- [Serving tables across the cluster](serving-cluster.md)
- [The path of a report on serving tables](serving-routing.md)
- [The largest advertiser's scans](serving-scans.md)
- [The slowest scans of tables](slowest-scans.md)
- [Multi-day serving tables](serving-spans.md)
- [Serving tables of open days](open-day-tables.md)
- [The cost of the rows after the last cutoff](newest-rows.md)

## Interfaces for reports

- [SQL](sql.md)
- [Each feature through each interface](interfaces.md)
- [Report shapes](report-shapes.md)
- [Comparing two ranges](report-comparison.md)
- [Asynchronous reports and drill-down](asynchronous-reports.md)
- [Exports for programs and for spreadsheets](export-formats.md)
- [The change feed](change-feed.md)
- [Dashboard](dashboard.md)
- [What the dashboard may claim](dashboard-freshness.md)

## Billing

- [Reconciliation and statements](reconciliation-and-statements.md)
- [Statement chains](statement-chains.md)
- [The statement's gate](statement-gate.md)
- [A statement never guesses a zone or a currency](catalog-terms-of-statements.md)
- [A statement's computation can outlast its request](statements-that-outlast-a-request.md)
- [Auditing the logs by sums](audit-by-sums.md)
- [A continuous audit, and statements without a run](continuous-audit.md)
- [Recounting only what was added](incremental-recount.md)
- [Repeated and late events](repeated-events.md)

## Topology, metadata and zones

- [Placing advertisers on shards](placement.md)
- [Topology changes](topology-changes.md)
- [Doubling the shards](doubling-shards.md)
- [The metadata log](metadata-log.md)
- [Statements without a zone](statements-without-a-zone.md)

## Backup and archive

- [Backup and retention](backup-and-retention.md)
- [Old raw rows in object storage](archive.md)
- [Dividing the archive's scrub](archive-scrub.md)
- [Shared objects](shared-objects.md)
- [Who may delete from the backups and the archive](storage-ownership.md)

## Testing

- [The whole-system simulator](simulator.md)
- [Billing in the simulator](simulated-threads.md)
- [History check](history-check.md)
- [The history check of a lost zone](history-check-of-zones.md)
- [The history check at the peak](history-check-at-the-peak.md)
- [Fault scenarios](fault-scenarios.md)
- [Generated workload and reference evaluator](workload-generator.md)
- [Test jobs in parallel](parallel-tests.md)
- [Restoring weakened tests](restored-tests.md)
- [Review of the test changes since 0.2.0](review-of-test-changes.md)

## Benchmarks

- [The full-size benchmark's drivers](full-size-benchmark.md)
- [The main job on 66 machines](full-size-runs.md)
- [Scaling from one shard to eight](shard-scaling.md)
- [Six sites on separate machines](separate-machines.md)
- [Comparing with ClickHouse and DuckDB](peer-comparison.md)
- [Reports' tail on one machine](one-machine-tail.md)
- [Performance of releases 0.1.0 to 0.3.0](earlier-performance.md)
