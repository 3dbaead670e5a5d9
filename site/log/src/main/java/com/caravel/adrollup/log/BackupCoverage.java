package com.caravel.adrollup.log;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.LineageState;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.SerialExecutor;
import com.caravel.adrollup.transport.StateFile;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks which batches a backup covers. The reports are stored, so that a node which restarts while
 * it is cut off can still free space. Event loop only.
 */
final class BackupCoverage {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupCoverage.class);
  private static final StateFile<Reports> FILE =
      new StateFile<>("backup-reports", 2, Reports.class);

  /** Format version 1 has no minLineagesByShard. */
  record Reports(
      Map<Integer, LogProtocol.BackupReport> reportsByShard,
      @Nullable Map<Integer, Integer> minLineagesByShard) {}

  private final NodeEnvironment environment;
  private final SerialExecutor executor;
  private final Map<Integer, LogProtocol.BackupReport> reportsByShard = new TreeMap<>();

  /** The reports on the disk. Those from before the start only allow an eviction. */
  private Map<Integer, LogProtocol.BackupReport> storedReportsByShard = Map.of();

  /** A shard's reports count only once the topology has this lineage. */
  private final Map<Integer, Integer> minLineagesByShard = new TreeMap<>();

  private boolean isLoading;
  private CompletableFuture<Void> lastDeletion = CompletableFuture.allOf();

  BackupCoverage(NodeEnvironment environment) {
    this.environment = environment;
    executor = new SerialExecutor(environment.loop());
  }

  /** Starts to accept reports. stored supplies the batches on the disk. */
  void start(Supplier<Coverage> stored) {
    if (!getUrl().isEmpty()) {
      isLoading = true;
      logFailure(
          executor.submit(
              () ->
                  environment
                      .loop()
                      .offload(
                          WorkerPool.DISK, () -> Optional.ofNullable(FILE.read(environment.disk())))
                      .thenAccept(reports -> reports.ifPresent(this::restoreReports))
                      .whenComplete((_, _) -> isLoading = false)));
    }
    environment
        .rpc()
        .register(
            LogProtocol.REPORT_BACKUP,
            (_, request) -> {
              var response = addReport(request.body(), stored.get().getStreams());
              logFailure(executor.submit(this::storeReports));
              return CompletableFuture.completedFuture(Message.of(response));
            });
    environment
        .rpc()
        .register(
            LogProtocol.DISCARD_BACKUP_REPORTS,
            (_, request) ->
                discardReports(request.body())
                    .thenCompose(_ -> lastDeletion)
                    .thenApply(_ -> Empty.MESSAGE));
  }

  /** Makes a request to discard reports wait for deletion, which may rely on them. */
  void recordDeletion(CompletableFuture<Void> deletion) {
    lastDeletion = deletion;
  }

  private void restoreReports(Reports reports) {
    storedReportsByShard = reports.reportsByShard();
    if (reports.minLineagesByShard() != null) {
      minLineagesByShard.putAll(reports.minLineagesByShard());
    }
  }

  /** Durably discards the reports of the shards of fence, and records its lineage. */
  private CompletableFuture<Void> discardReports(LogProtocol.ReportFence fence) {
    List<Integer> shardIds = fence.shardIds();
    return executor.submit(
        () -> {
          Map<Integer, LogProtocol.BackupReport> remaining = collectNewestReports();
          shardIds.forEach(remaining::remove);
          shardIds.forEach(reportsByShard::remove);
          shardIds.forEach(id -> minLineagesByShard.merge(id, fence.minLineage(), Math::max));
          return writeReports(remaining);
        });
  }

  private CompletableFuture<Void> storeReports() {
    Map<Integer, LogProtocol.BackupReport> reports = collectNewestReports();
    return reports.equals(storedReportsByShard) ? CompletableFuture.allOf() : writeReports(reports);
  }

  private CompletableFuture<Void> writeReports(
      Map<Integer, LogProtocol.BackupReport> newestReports) {
    Reports reports = new Reports(newestReports, new TreeMap<>(minLineagesByShard));
    return environment
        .loop()
        .offload(
            WorkerPool.DISK,
            () -> {
              FILE.write(environment.disk(), reports);
              return reports.reportsByShard();
            })
        .thenAccept(written -> storedReportsByShard = written);
  }

  /** Without the file, the node only keeps more batches. The next report writes it again. */
  private static void logFailure(CompletableFuture<Void> access) {
    var _ =
        access.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                LOGGER.warn("Cannot access {}: {}", FILE.path(), failure.toString());
              }
            });
  }

  private Map<Integer, LogProtocol.BackupReport> collectNewestReports() {
    Map<Integer, LogProtocol.BackupReport> reports = new TreeMap<>(storedReportsByShard);
    reports.putAll(reportsByShard);
    return reports;
  }

  private LogProtocol.StoredStreams addReport(
      LogProtocol.BackupReport report, Set<StreamId> storedStreams) {
    LogProtocol.BackupReport previous = reportsByShard.put(report.shardId(), report);
    if (previous == null || !previous.url().equals(report.url())) {
      return new LogProtocol.StoredStreams(null);
    }
    // Otherwise the node would copy a deleted stream again from a peer that has yet to delete it.
    Coverage deleted =
        previous.coverage().difference(previous.coverage().selectStreams(storedStreams));
    reportsByShard.put(
        report.shardId(),
        new LogProtocol.BackupReport(
            report.url(), report.shardId(), report.coverage().union(deleted)));
    return new LogProtocol.StoredStreams(List.copyOf(storedStreams));
  }

  /** Returns the part of batches that no restore needs; all of them if backups are off. */
  Coverage selectUnneeded(Coverage batches) {
    return selectCovered(batches, environment.topology().getFoldingShards(), reportsByShard);
  }

  /**
   * Returns the part of batches that a node may delete for space. A pending split's child counts
   * from its first backup on; until then, a restore uses the parent's.
   */
  Coverage selectEvictable(Coverage batches) {
    Map<Integer, LogProtocol.BackupReport> reports = collectNewestReports();
    return selectCovered(
        batches,
        environment.topology().getFoldingShards().stream()
            .filter(shard -> shard.state() != ShardState.JOINING || reports.containsKey(shard.id()))
            .toList(),
        reports);
  }

  private boolean isFenced(Shard shard) {
    return isLoading
        || LineageState.read(environment.settings()).lineage()
            < minLineagesByShard.getOrDefault(shard.id(), 0);
  }

  private String getUrl() {
    return environment.settings().get(CommonSettings.BACKUP_URL);
  }

  private Coverage selectCovered(
      Coverage batches, List<Shard> shards, Map<Integer, LogProtocol.BackupReport> reports) {
    String url = getUrl();
    if (url.isEmpty()) {
      return batches;
    }
    Coverage unneeded = batches;
    for (Shard shard : shards) {
      LogProtocol.BackupReport report = reports.get(shard.id());
      if (report == null || !report.url().equals(url) || isFenced(shard)) {
        return Coverage.EMPTY;
      }
      unneeded =
          unneeded.intersection(report.coverage().union(environment.topology().getLostCoverage()));
    }
    return unneeded;
  }
}
