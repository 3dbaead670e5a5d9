package com.caravel.adrollup.benchmarks.steady;

import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.benchmarks.load.IngestDriver;
import com.caravel.adrollup.benchmarks.load.Timing;
import com.caravel.adrollup.benchmarks.load.WideCluster;
import com.caravel.adrollup.cli.billing.ReconcileCommand;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.reconcile.RunStatus;
import com.caravel.adrollup.workload.Catalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures the CPU time per event of a cluster under constant ingest. The run consists of periods
 * that each end with a reconciliation, so that the timed ones include every event's audit.
 */
@Command(
    name = "steady",
    description =
        "Starts one site and some shards, and prints the CPU time per event of constant ingest, with audit and recount, by thread pool. Fails if a reconciliation or the event count is wrong.",
    showDefaultValues = true)
public final class SteadyCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final double MIN_PRINTED_MICROS = 0.02;
  private static final int RAMP_STEP_COUNT = 10;

  /** Compiler threads that end would count as other work. The thresholds shorten the warm-up. */
  private static final List<String> COMMON_JAVA_OPTIONS =
      List.of(
          "--add-modules=jdk.incubator.vector",
          "-XX:+UseG1GC",
          "-XX:+UseTransparentHugePages",
          "-XX:+AlwaysPreTouch",
          "-XX:-UseDynamicNumberOfCompilerThreads",
          "-XX:CompileThresholdScaling=0.25");

  @Option(names = "--data-dir", required = true, description = "A new directory, which is kept.")
  private Path dataDirectory;

  @Option(names = "--shards", description = "Number of shards.")
  private int shardCount = 1;

  @Option(names = "--event-rate", description = "Events per second.")
  private int eventRate = 100_000;

  @Option(names = "--batch-size", description = "Events in one request.")
  private int batchSize = 5_000;

  @Option(names = "--columnar", description = "Sends columnar batches instead of NDJSON.")
  private boolean isColumnar;

  @Option(names = "--page-urls", description = "Uses page URLs as placements.")
  private boolean hasPageUrls;

  @Option(
      names = "--backfill-days",
      description =
          "Spreads 500 further events a second over this many past days during the timed periods, and measures freshness instead of reconciling.")
  private int backfillDayCount;

  @Option(
      names = "--wide-schema",
      description = "Declares and sends 40 dimensions, 10 types and 8 amounts in all.")
  private boolean isWide;

  @Option(names = "--period", defaultValue = "60s", description = "Time between reconciliations.")
  private Duration period;

  @Option(
      names = "--warmup-periods",
      description = "Number of untimed periods. The rate rises during the first.")
  private int warmupPeriodCount = 2;

  @Option(names = "--periods", description = "Number of timed periods.")
  private int periodCount = 4;

  @Option(
      names = "--site-java-option",
      split = " ",
      defaultValue = "-Xms768m -Xmx768m",
      description = "JVM options of the site nodes.")
  private List<String> siteJavaOptions;

  @Option(
      names = "--central-java-option",
      split = " ",
      defaultValue = "-Xms2g -Xmx2g",
      description = "JVM options of the central nodes.")
  private List<String> centralJavaOptions;

  @Option(names = "--set", description = "A cluster setting, as KEY=VALUE.")
  private Map<String, String> settings = new HashMap<>();

  @Option(names = "--seed", description = "Seed of the data (default: random).")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    if (Files.exists(dataDirectory)) {
      throw new IllegalArgumentException("--data-dir=%s already exists".formatted(dataDirectory));
    }
    // An interrupted run must not leave its nodes running.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly)));
    LocalCluster cluster = new LocalCluster(dataDirectory);
    cluster
        .openConfiguration()
        .initializeCluster(List.of("us-east"), shardCount, settings, /* tls= */ false);
    try {
      startNodes(cluster);
      if (isWide) {
        WideCluster.declareFields(dataDirectory);
      }
      measureIngest(cluster.readClusterFile());
    } finally {
      cluster.stopAll();
    }
    return 0;
  }

  private void startNodes(LocalCluster cluster) throws IOException, InterruptedException {
    for (NodeSpec node : cluster.getDirectory().readTopology().nodes()) {
      List<String> options = new ArrayList<>(COMMON_JAVA_OPTIONS);
      options.addAll(node.role() == NodeRole.SITE ? siteJavaOptions : centralJavaOptions);
      Path configFile = cluster.getDirectory().getNodeConfigFile(node.name());
      cluster.getProcess(node.name()).start(options, "node", "--config", configFile.toString());
    }
    cluster.startAll();
    cluster.waitUntilReady(TIMEOUT);
  }

  private void measureIngest(ClusterFile cluster)
      throws IOException, InterruptedException, TimeoutException {
    try (ClusterClient client = new ClusterClient(cluster);
        ApiClient central =
            new ApiClient(
                cluster.createConnection(
                    node -> node.role() == NodeRole.CENTRAL, cluster.tokens().admin()),
                TIMEOUT,
                TIMEOUT);
        IngestDriver driver =
            new IngestDriver(
                client,
                isWide
                    ? new Catalog(seed, hasPageUrls).withWideSchema()
                    : new Catalog(seed, hasPageUrls),
                batchSize);
        WideBackfill backfill = new WideBackfill(client, backfillDayCount)) {
      client.setColumnar(isColumnar);
      List<CpuSample> samples = new ArrayList<>(List.of(CpuSample.read(cluster, 0)));
      long startNanos = System.nanoTime();
      // Interpreted code cannot carry the full rate, and the backlog would fill the driver's heap.
      for (int step = 1; step <= RAMP_STEP_COUNT; step++) {
        driver.setRate((double) eventRate * step * step / (RAMP_STEP_COUNT * RAMP_STEP_COUNT));
        Thread.sleep(period.dividedBy(RAMP_STEP_COUNT));
      }
      for (int index = 1; index <= warmupPeriodCount + periodCount; index++) {
        if (backfillDayCount > 0 && index == warmupPeriodCount + 1) {
          backfill.start();
        }
        TimeUnit.NANOSECONDS.sleep(startNanos + index * period.toNanos() - System.nanoTime());
        if (backfillDayCount == 0) {
          reconcileCluster(central);
        }
        samples.add(CpuSample.read(cluster, driver.getEventCount()));
        printCosts("Period " + index, samples.get(index - 1), samples.getLast());
      }
      driver.setRate(0);
      driver.drainBatches(TIMEOUT);
      printCosts("Timed periods, seed " + seed, samples.get(warmupPeriodCount), samples.getLast());
      List<IngestDriver.Sample> requests = driver.getSamples();
      System.out.printf(
          "Acknowledgement p99: %.0f ms%n",
          Timing.getPercentileMs(
              requests.stream()
                  .skip(samples.get(warmupPeriodCount).eventCount() / batchSize)
                  .map(IngestDriver.Sample::timing),
              99));
      checkEventCount(client, driver.getEventCount() + backfill.finishSending(TIMEOUT));
    }
  }

  private static void reconcileCluster(ApiClient central) throws IOException, InterruptedException {
    RunStatus run =
        ReconcileCommand.waitForRun(
            central,
            central
                .postJson("/v1/reconciliation", Json.MAPPER.createObjectNode())
                .path("id")
                .asText(),
            _ -> {});
    if (run.differenceCount() > 0 || !run.errors().isEmpty()) {
      throw new IOException("Expected no differences or errors: " + run);
    }
  }

  private static void checkEventCount(ClusterClient client, long expectedCount)
      throws IOException, InterruptedException, TimeoutException {
    client.waitUntilVisible(TIMEOUT);
    long copyCount = (long) client.readMetrics(NodeRole.CENTRAL).getSum("adrollup_stored_events");
    if (copyCount != Topology.REPLICATION_FACTOR * expectedCount) {
      throw new IOException(
          "The replicas store copyCount=%d, expected %d copies of %d events"
              .formatted(copyCount, Topology.REPLICATION_FACTOR, expectedCount));
    }
  }

  private static void printCosts(String label, CpuSample start, CpuSample end) {
    System.out.printf(
        "%s: %,d events; CPU microseconds per event%n",
        label, end.eventCount() - start.eventCount());
    double totalMicros = 0;
    for (NodeRole role : List.of(NodeRole.SITE, NodeRole.CENTRAL)) {
      Map<String, Double> costs = end.computeCosts(start, role);
      double compilerMicros = costs.getOrDefault(CpuSample.COMPILER, 0.0);
      costs.remove(CpuSample.COMPILER);
      double micros = costs.values().stream().mapToDouble(Double::doubleValue).sum();
      totalMicros += micros;
      System.out.printf(
          "  %s %.2f (and JIT %.2f): %s%n",
          role,
          micros,
          compilerMicros,
          costs.entrySet().stream()
              .filter(entry -> entry.getValue() >= MIN_PRINTED_MICROS)
              .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
              .map(entry -> "%s %.2f".formatted(entry.getKey(), entry.getValue()))
              .collect(Collectors.joining(", ")));
    }
    System.out.printf("  total without JIT %.2f%n", totalMicros);
  }
}
