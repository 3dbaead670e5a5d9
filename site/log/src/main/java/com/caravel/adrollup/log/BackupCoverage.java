package com.caravel.adrollup.log;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Tracks which batches a backup covers. Reports are not durable, so a restarted node keeps every
 * batch until the replicas repeat them. Event loop only.
 */
final class BackupCoverage {
  private final NodeEnvironment environment;
  private final Map<Integer, LogProtocol.BackupReport> reportsByShard = new TreeMap<>();

  BackupCoverage(NodeEnvironment environment) {
    this.environment = environment;
  }

  /** Starts to accept reports. stored supplies the batches on the disk. */
  void start(Supplier<Coverage> stored) {
    environment
        .rpc()
        .register(
            LogProtocol.REPORT_BACKUP,
            (_, request) ->
                CompletableFuture.completedFuture(
                    Message.of(addReport(request.body(), stored.get().getStreams()))));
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
    String url = environment.settings().get(CommonSettings.BACKUP_URL);
    if (url.isEmpty()) {
      return batches;
    }
    Coverage unneeded = batches;
    for (Shard shard : environment.topology().getFoldingShards()) {
      LogProtocol.BackupReport report = reportsByShard.get(shard.id());
      if (report == null || !report.url().equals(url)) {
        return Coverage.EMPTY;
      }
      unneeded =
          unneeded.intersection(report.coverage().union(environment.topology().getLostCoverage()));
    }
    return unneeded;
  }
}
