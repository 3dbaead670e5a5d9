package com.caravel.adrollup.benchmarks.scenario;

import com.caravel.adrollup.backup.BackupManifest;
import com.caravel.adrollup.backup.BackupRestorer;
import com.caravel.adrollup.backup.BackupStatus;
import com.caravel.adrollup.backup.ClusterStorage;
import com.caravel.adrollup.backup.Takeover;
import com.caravel.adrollup.benchmarks.load.TimeWindow;
import com.caravel.adrollup.benchmarks.load.WorkloadOptions;
import com.caravel.adrollup.benchmarks.scale.DataDirectories;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.backup.BackupFeature;
import com.caravel.adrollup.transport.system.LocalDisk;
import com.caravel.adrollup.workload.DeliveryPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times full backups, incremental ones and restores of one shard, beside ingest and reports. */
@Command(
    name = "backup",
    description = "Starts a local cluster, and times backups, restores and the reports meanwhile.")
public final class BackupBenchmark implements Callable<Integer> {
  private static final String AUTHOR = "central-1";
  private static final long POLL_INTERVAL_MS = 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(30);

  @Mixin private WorkloadOptions workload;

  @Option(names = "--data-dir", required = true, description = "A new directory for the cluster.")
  private Path dataDirectory;

  @Option(
      names = "--url",
      required = true,
      description =
          "An absolute directory or an S3 URL, under which each round gets a new prefix. Repeatable. Buckets are not emptied.")
  private List<String> urls;

  @Option(names = "--rounds", description = "Full backups per URL (default: ${DEFAULT-VALUE}).")
  private int roundCount = 3;

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    LocalCluster cluster = new LocalCluster(dataDirectory);
    // The short flush interval makes the history's days stable, and thus sealed, sooner.
    cluster
        .openConfiguration()
        .initializeCluster(
            DeliveryPlan.SITES.subList(0, 1),
            1,
            Map.of("log_retention", "1s", "store_flush_interval", "500ms"),
            false);
    try {
      cluster.startAll();
      cluster.waitUntilReady(TIMEOUT);
      ClusterFile file = cluster.readClusterFile();
      try (ScenarioLoad load = new ScenarioLoad(cluster, workload);
          ApiClient author =
              new ApiClient(
                  file.createConnection(
                      node -> node.name().equals(AUTHOR), file.tokens().admin()))) {
        DeliveryPlan history = new DeliveryPlan(load.history, 5_000);
        load.getClient().sendHistory(history, 0, history.getBatchCount(), TIMEOUT);
        load.getClient().waitUntilVisible(TIMEOUT);
        load.getClient().waitUntilCompacted(TIMEOUT);
        startLoad(load);
        Thread.sleep(Duration.ofSeconds(workload.warmupSeconds));
        System.out.println(workload);
        List<Supplier<String>> latencies = new ArrayList<>();
        for (String url : urls) {
          latencies.add(measureLocation(load, author, url));
        }
        load.drainDrivers();
        latencies.forEach(description -> System.out.println(description.get()));
      }
    } finally {
      cluster.stopAll();
    }
    return 0;
  }

  /** Sends no freshness probes, which accumulate on an overloaded machine. */
  private void startLoad(ScenarioLoad load) {
    load.ingest.setRate(workload.eventRate);
    load.reports.setRate(workload.queryRate);
  }

  /** The result describes the reports meanwhile, once the drivers have been drained. */
  private Supplier<String> measureLocation(ScenarioLoad load, ApiClient author, String url)
      throws IOException, InterruptedException {
    List<TimeWindow> withoutBackup = new ArrayList<>();
    List<TimeWindow> withBackup = new ArrayList<>();
    for (int round = 0; round < roundCount; round++) {
      String roundUrl = url + "/" + System.currentTimeMillis();
      if (url.startsWith("/")) {
        Files.createDirectories(Path.of(roundUrl));
      }
      withoutBackup.add(load.runPhase());
      BackupStatus previous = fetchStatus(author);
      load.changeSetting("backup_url=" + roundUrl);
      withBackup.add(waitForBackup("full backup", author, previous));
      previous = fetchStatus(author);
      author.postJson(BackupFeature.PATH, Json.MAPPER.createObjectNode());
      waitForBackup("next backup", author, previous);
      Topology topology = load.cluster.getDirectory().readTopology();
      load.changeSetting("backup_url=");
      restoreBackup(topology);
      if (url.startsWith("/")) {
        DataDirectories.deleteRecursively(Path.of(roundUrl));
      }
    }
    return () ->
        "%s%n  reports without a backup: %s%n  reports during full backups: %s"
            .formatted(
                url,
                ReconciliationScenario.describeReports(load, withoutBackup),
                ReconciliationScenario.describeReports(load, withBackup));
  }

  private static TimeWindow waitForBackup(String name, ApiClient author, BackupStatus previous)
      throws IOException, InterruptedException {
    BackupStatus status = previous;
    while (status.lastSuccessMs() <= previous.lastSuccessMs()) {
      Thread.sleep(POLL_INTERVAL_MS);
      status = fetchStatus(author);
      if (status.error() != null && !status.error().equals(previous.error())) {
        throw new IOException(status.error());
      }
    }
    TimeWindow window = new TimeWindow(status.lastSuccessMs(), System.currentTimeMillis());
    printTransfer(name, fetchStatus(author).uploadedBytes() - previous.uploadedBytes(), window);
    return window;
  }

  /** The takeover affects only the location, which the cluster no longer uses. */
  private void restoreBackup(Topology topology) throws IOException {
    var successor =
        new ClusterStorage(
            Takeover.startLineage(new ClusterStorage(topology), topology.getCentralNodes(), 1));
    Path target = dataDirectory.resolve("restored");
    long startMs = System.currentTimeMillis();
    BackupManifest manifest =
        new BackupRestorer(successor, successor.openBackups(), AUTHOR)
            .restoreBackup(null, new LocalDisk(target), 1);
    printTransfer(
        "restore",
        manifest.computeSizeBytes(),
        new TimeWindow(startMs, System.currentTimeMillis()));
    DataDirectories.deleteRecursively(target);
  }

  private static BackupStatus fetchStatus(ApiClient author)
      throws IOException, InterruptedException {
    return Json.MAPPER.treeToValue(author.getJson(BackupFeature.PATH), BackupStatus.class);
  }

  private static void printTransfer(String name, long byteCount, TimeWindow window) {
    double seconds = (window.endMs() - window.startMs()) / 1e3;
    System.out.printf(
        "%s: %.1f MB in %.2f s, %.0f MB/s%n",
        name, byteCount / 1e6, seconds, byteCount / 1e6 / seconds);
  }
}
