package com.caravel.adrollup.log;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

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

  void start() {
    environment
        .rpc()
        .register(
            LogProtocol.REPORT_BACKUP,
            (_, request) -> {
              reportsByShard.put(request.body().shardId(), request.body());
              return CompletableFuture.completedFuture(Empty.MESSAGE);
            });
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
