package com.caravel.adrollup.backup;

import com.caravel.adrollup.log.LogProtocol;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells the site nodes which batches a shard's backup covers. Each restart of a site node adds a
 * stream for good, so a report has only the streams that its receiver last stored. Thread-safe.
 */
final class CoverageReporter {
  private static final long TIMEOUT_MS = 10_000;

  private final NodeEnvironment environment;
  private final int shardId;
  private final Map<String, LogProtocol.StoredStreams> responsesByNode = new ConcurrentHashMap<>();

  CoverageReporter(NodeEnvironment environment, int shardId) {
    this.environment = environment;
    this.shardId = shardId;
  }

  /** Sites keep reports in memory only, so call this in every round. */
  void reportCoverage(String url, Coverage coverage) {
    for (SiteGroup group : environment.topology().groups()) {
      for (String nodeName : group.nodes()) {
        List<StreamId> streams =
            responsesByNode.getOrDefault(nodeName, new LogProtocol.StoredStreams(null)).streams();
        var report =
            new LogProtocol.BackupReport(
                url,
                shardId,
                streams == null
                    ? coverage.filterByGroup(group.name())
                    : coverage.selectStreams(streams));
        var _ =
            environment
                .rpc()
                .call(
                    nodeName,
                    Lane.CONTROL,
                    LogProtocol.REPORT_BACKUP,
                    Message.of(report),
                    TIMEOUT_MS)
                .thenAccept(response -> responsesByNode.put(nodeName, response.body()));
      }
    }
  }
}
