package com.caravel.adrollup.cli.topology;

import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.control.change.Step;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Delays the end of a split until the children hold their serving tables, so that the next split
 * cannot remove the other copy of one. Tables are a cache, so it gives up when they make no
 * progress.
 */
final class TableWait {
  /** Two of the rounds in which a node finds the tables that it lacks. */
  private static final Duration DISCOVERY_TIME = Duration.ofSeconds(20);

  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);
  private static final String PENDING_METRIC = "adrollup_serving_pending_builds";
  private static final Pattern PENDING_GAUGE =
      Pattern.compile("^" + PENDING_METRIC + "\\S* (\\S+)", Pattern.MULTILINE);

  private final ClusterDirectory directory;
  private int parentId = -1;
  private Instant discoveryEnd = Instant.MIN;
  private Instant progressDeadline = Instant.MIN;
  private long minPendingCount;

  TableWait(ClusterDirectory directory) {
    this.directory = directory;
  }

  /** Returns step, unless it removes a parent whose children are still getting tables. */
  Step amendStep(Topology current, Step step) throws IOException, InterruptedException {
    if (step instanceof Step.Publish(Topology successor, String _)) {
      for (Shard parent : current.shards()) {
        if (parent.state() == ShardState.RETIRING
            && successor.findShard(parent.id()) == null
            && isPending(current, parent)) {
          return new Step.Wait(
              "Waiting for the children of shard %d to get their serving tables"
                  .formatted(parent.id()));
        }
      }
    }
    return step;
  }

  private boolean isPending(Topology topology, Shard parent)
      throws IOException, InterruptedException {
    Instant now = Instant.now();
    if (parent.id() != parentId) {
      parentId = parent.id();
      discoveryEnd = now.plus(DISCOVERY_TIME);
      minPendingCount = Long.MAX_VALUE;
    }
    if (now.isBefore(discoveryEnd)) {
      return true;
    }
    long pendingCount = 0;
    for (Shard child : topology.getChildren(parent)) {
      for (String nodeName : child.replicas()) {
        pendingCount += fetchPendingCount(nodeName);
      }
    }
    if (pendingCount < minPendingCount) {
      minPendingCount = pendingCount;
      progressDeadline = now.plus(PROGRESS_TIMEOUT);
    }
    return pendingCount > 0 && now.isBefore(progressDeadline);
  }

  private long fetchPendingCount(String nodeName) throws IOException, InterruptedException {
    try (ApiClient client = BackupRequests.createClient(directory, List.of(nodeName))) {
      Matcher gauge =
          PENDING_GAUGE.matcher(client.sendRequest(ApiRequest.of("GET", "/metrics")).getText());
      if (!gauge.find()) {
        throw new IOException("node=%s has no metric %s".formatted(nodeName, PENDING_METRIC));
      }
      return (long) Double.parseDouble(gauge.group(1));
    }
  }
}
