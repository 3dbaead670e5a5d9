package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.testing.history.record.DeclaredFields;
import com.caravel.adrollup.testing.history.record.Grouping;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.HistoryFile;
import com.caravel.adrollup.testing.history.record.Query;
import com.caravel.adrollup.testing.history.record.Ranking;
import com.caravel.adrollup.testing.history.record.Response;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Reads the final state of every replica. A client cannot choose a replica, so the other two of
 * each shard are paused meanwhile.
 */
final class FinalReads {
  private static final int REPLICAS_PER_SHARD = 3;
  private static final int MAX_CONCURRENT_READS = 4;
  private static final int RANKINGS_PER_GROUPING = 4;
  private static final int IDENTITIES_PER_REQUEST = 5000;
  private static final Pattern STORED_EVENTS =
      Pattern.compile("^adrollup_stored_events(?:[{].*[}])? (.+)$", Pattern.MULTILINE);
  private static final Pattern WATERMARK_LAG =
      Pattern.compile("^adrollup_watermark_lag_seconds[{].*[}] ([0-9].*)$", Pattern.MULTILINE);

  private final TargetCluster cluster;
  private final RecordingClient client;
  private final HistoryFile history;
  private final DeclaredFields declaredFields;
  private final Random random;

  FinalReads(
      TargetCluster cluster,
      RecordingClient client,
      HistoryFile history,
      DeclaredFields declaredFields,
      long seed) {
    this.declaredFields = declaredFields;
    this.random = new Random(seed);
    this.cluster = cluster;
    this.client = client;
    this.history = history;
  }

  /**
   * Reads reports, and the bodies of revisedIdentities. Every write must have been acknowledged.
   */
  void readAllReplicas(List<Map<String, Object>> revisedIdentities)
      throws IOException, InterruptedException {
    long minWatermarkMs = System.currentTimeMillis() + 1;
    List<ClusterFile.Node> nodes = cluster.listCentralNodes();
    Collection<List<ClusterFile.Node>> shards =
        nodes.stream()
            .collect(Collectors.groupingBy(node -> Objects.requireNonNull(node.shard())))
            .values();
    // A lagging replica needs its peers for batches that the sites have already deleted.
    for (ClusterFile.Node node : nodes) {
      Polling.waitUntil(
          node.name() + " reaches the final watermark", () -> hasWatermark(node, minWatermarkMs));
    }
    for (int replicaIndex = 0; replicaIndex < REPLICAS_PER_SHARD; replicaIndex++) {
      List<ClusterFile.Node> running = new ArrayList<>();
      for (List<ClusterFile.Node> shard : shards) {
        running.add(shard.get(replicaIndex));
      }
      Polling.waitUntil(
          TargetCluster.getNames(running) + " are read in isolation",
          () -> readReplicas(running, revisedIdentities, minWatermarkMs));
    }
  }

  private boolean hasWatermark(ClusterFile.Node node, long minWatermarkMs)
      throws InterruptedException {
    double maxLagSeconds = (System.currentTimeMillis() - minWatermarkMs) / 1e3;
    long currentGroupCount =
        WATERMARK_LAG
            .matcher(client.fetchPath(node, "/metrics").body())
            .results()
            .filter(lag -> Double.parseDouble(lag.group(1)) <= maxLagSeconds)
            .count();
    return currentGroupCount >= cluster.directory.readTopology().groups().size();
  }

  /** Returns whether running were the only running central nodes throughout. */
  private boolean readReplicas(
      List<ClusterFile.Node> running,
      List<Map<String, Object>> revisedIdentities,
      long minWatermarkMs)
      throws IOException, InterruptedException {
    List<String> names = TargetCluster.getNames(running);
    long storedEventCount = 0;
    boolean wasIsolated;
    cluster.beginIsolation(running, client);
    try {
      history.appendAction("read one replica of each shard", names.toString());
      history.appendEntry(new HistoryEntry.Isolation(names));
      try (TaskGroup reads = new TaskGroup(MAX_CONCURRENT_READS + 1)) {
        reads.startTask(() -> readAllRevisions(running, revisedIdentities, minWatermarkMs));
        int queryCount = 0;
        for (Query query : listQueries(minWatermarkMs)) {
          ClusterFile.Node node = running.get(queryCount++ % running.size());
          reads.startTask(() -> readReport(node, query));
        }
      }
      for (ClusterFile.Node node : running) {
        storedEventCount += fetchStoredEventCount(node);
      }
    } finally {
      wasIsolated = cluster.endIsolation(running, client);
    }
    if (wasIsolated) {
      history.appendEntry(new HistoryEntry.ReplicaCount(names, storedEventCount));
      history.appendAction("replicas were read", names.toString());
    }
    return wasIsolated;
  }

  private List<Query> listQueries(long minWatermarkMs) {
    List<Query> queries = new ArrayList<>();
    List<Grouping> groupings = new ArrayList<>(Grouping.SINGLE_FIELD);
    groupings.addAll(declaredFields.listGroupings());
    for (Grouping grouping : groupings) {
      queries.add(Query.selectAll(grouping, false, minWatermarkMs));
      queries.add(Query.selectAll(grouping, true, minWatermarkMs));
    }
    for (Grouping grouping : Grouping.SINGLE_FIELD) {
      for (int count = 0; count < RANKINGS_PER_GROUPING; count++) {
        queries.add(Query.selectRanked(grouping, Ranking.drawRanking(random), minWatermarkMs));
      }
    }
    return queries;
  }

  private void readReport(ClusterFile.Node node, Query query)
      throws IOException, InterruptedException {
    Polling.waitUntil(
        node.name() + " answers " + query,
        () -> client.readReport(node, query, true).isSuccessful());
  }

  private void readAllRevisions(
      List<ClusterFile.Node> nodes,
      List<Map<String, Object>> revisedIdentities,
      long minWatermarkMs)
      throws IOException, InterruptedException {
    try (TaskGroup reads = new TaskGroup(Math.max(MAX_CONCURRENT_READS, nodes.size() / 2))) {
      for (var identities :
          revisedIdentities.stream()
              .gather(Gatherers.windowFixed(IDENTITIES_PER_REQUEST))
              .toList()) {
        ClusterFile.Node coordinator = nodes.get(random.nextInt(nodes.size()));
        reads.startTask(() -> readRevisions(coordinator, nodes, identities, minWatermarkMs));
      }
    }
  }

  private void readRevisions(
      ClusterFile.Node coordinator,
      List<ClusterFile.Node> nodes,
      List<Map<String, Object>> identities,
      long minWatermarkMs)
      throws IOException, InterruptedException {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("from", Query.MIN_TIME_MS)
            .put("to", Query.MAX_TIME_MS)
            .put("min_watermark", minWatermarkMs)
            .put("include_void", true)
            .put("limit", IDENTITIES_PER_REQUEST);
    request.set("identities", Json.MAPPER.valueToTree(identities));
    Polling.waitUntil(
        "the last page of revisions is read",
        () -> {
          Response response = client.readRevisions(coordinator, nodes, request.toString());
          if (response.isSuccessful()) {
            request.set("cursor", response.parseBody().required("next_cursor"));
          }
          return response.isSuccessful() && !request.hasNonNull("cursor");
        });
  }

  private long fetchStoredEventCount(ClusterFile.Node node)
      throws IOException, InterruptedException {
    Matcher metric = STORED_EVENTS.matcher(client.fetchPath(node, "/metrics").body());
    if (!metric.find()) {
      throw new IOException(node.name() + " does not report adrollup_stored_events");
    }
    return new BigDecimal(metric.group(1)).longValueExact();
  }
}
