package com.caravel.adrollup.benchmarks.peer;

import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.benchmarks.load.ClusterMetrics;
import com.caravel.adrollup.benchmarks.load.WorkloadOptions;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeoutException;

/** A local cluster of six sites and one shard: 21 processes. */
public final class AdrollupSystem implements MeasuredSystem {
  private static final Duration TIMEOUT = Duration.ofMinutes(15);

  private final LocalCluster cluster;
  private final ClusterClient client;
  private final List<ProcessHandle> processes;

  /** Starts the cluster in directory, or a new one if there is none. */
  public AdrollupSystem(Path directory, Map<String, String> settings)
      throws IOException, InterruptedException {
    cluster = new LocalCluster(directory);
    if (!Files.exists(directory.resolve("cluster.json"))) {
      cluster.openConfiguration().initializeCluster(LocalCluster.DEFAULT_SITES, 1, settings, false);
    }
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroy)));
    cluster.startAll();
    cluster.waitUntilReady(TIMEOUT);
    ClusterFile file = cluster.readClusterFile();
    client = new ClusterClient(file);
    processes =
        file.nodes().stream()
            .map(node -> ProcessHandle.of(Objects.requireNonNull(node.pid())).orElseThrow())
            .toList();
  }

  @Override
  public String getVersion() {
    return "adrollup";
  }

  @Override
  public int getBatchSize(WorkloadOptions workload) {
    return workload.getBatchSize();
  }

  @Override
  public void loadHistory(DeliveryPlan plan, long startIndex, long endIndex)
      throws IOException, InterruptedException, TimeoutException {
    client.sendHistory(plan, startIndex, endIndex, TIMEOUT);
    client.waitUntilVisible(TIMEOUT);
  }

  @Override
  public void waitUntilCompacted() throws IOException, InterruptedException, TimeoutException {
    client.waitUntilCompacted(TIMEOUT);
  }

  @Override
  public String describeState() throws IOException, InterruptedException {
    return client.readMetrics(NodeRole.CENTRAL).describeReplicas();
  }

  @Override
  public boolean isEmbedded() {
    return false;
  }

  @Override
  public void sendBatch(int siteIndex, byte[] ndjson) throws IOException, InterruptedException {
    client.sendBatch(siteIndex, ndjson);
  }

  @Override
  public String executeQuery(JsonNode request) throws IOException, InterruptedException {
    return client.executeQuery(request);
  }

  @Override
  public double getCpuSeconds() {
    return processes.stream()
            .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toMillis())
            .sum()
        / 1e3;
  }

  @Override
  public StorageSize getStorageSize() throws IOException, InterruptedException {
    ClusterMetrics metrics = client.readMetrics(NodeRole.CENTRAL);
    return new StorageSize(
        metrics.getBytesPerEvent("raw") + metrics.getBytesPerEvent("dictionary"),
        metrics.getBytesPerEvent("rollup"),
        metrics.getBytesPerEvent("filter"));
  }

  @Override
  public JsonNode parseRows(JsonNode request, String answer) throws IOException {
    return Json.MAPPER.readTree(answer).required("rows");
  }

  @Override
  public void close() throws IOException {
    client.close();
    try {
      cluster.stopAll();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
