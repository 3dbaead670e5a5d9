package com.caravel.adrollup.benchmarks.kafka;

import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.benchmarks.load.EventSink;
import com.caravel.adrollup.benchmarks.load.IngestDriver;
import com.caravel.adrollup.benchmarks.load.TimeWindow;
import com.caravel.adrollup.benchmarks.load.Timing;
import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.workload.Catalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Sends the same open-loop loads to one site group and then to three Kafka brokers. */
@Command(
    name = "compare-kafka",
    description = "Compares acknowledgement latency with Kafka's. Run it as bin/compare-kafka.",
    showDefaultValues = true)
public final class CompareKafkaCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final long UNTIMED_MS_PER_LOAD = 2_000;

  private record Load(int eventsPerSecond, int batchSize) {}

  private record Result(String system, Load load, List<Timing> timings) {
    double getPercentileMs(double percent) {
      return Timing.getPercentileMs(timings.stream(), percent);
    }
  }

  @Option(names = "--kafka-libs", required = true, description = "Directory of the broker's jars.")
  private Path libraryDirectory;

  @Option(
      names = "--data-dir",
      required = true,
      description = "A new directory, which is kept. Needs about 20 GB.")
  private Path dataDirectory;

  @Option(
      names = "--load",
      split = ",",
      paramLabel = "RATE=SIZE",
      defaultValue = "30000=100,450000=1000",
      description = "Events per second and events per request.")
  private Map<Integer, Integer> batchSizesByRate;

  @Option(
      names = "--kafka-replicas",
      split = ",",
      defaultValue = "3",
      description = "Replication factors to try: 2, 3 or both.")
  private List<Integer> replicaCounts;

  @Option(
      names = "--kafka-compression",
      split = ",",
      defaultValue = "lz4,none",
      description = "Values of compression.type to try.")
  private List<String> compressions;

  @Option(
      names = "--warmup",
      defaultValue = "20s",
      description = "Untimed length of each load on newly started processes.")
  private Duration warmup;

  @Option(names = "--duration", defaultValue = "20s", description = "Timed length of each load.")
  private Duration duration;

  @Option(names = "--seed", description = "Seed of the events.")
  private long seed = System.currentTimeMillis();

  private final List<Result> results = new ArrayList<>();

  @Override
  public Integer call()
      throws IOException, InterruptedException, TimeoutException, ExecutionException {
    if (Files.exists(dataDirectory)) {
      throw new IllegalArgumentException("--data-dir=%s already exists".formatted(dataDirectory));
    }
    if (getLoads().stream().anyMatch(load -> load.eventsPerSecond() < 1 || load.batchSize() < 1)) {
      throw new IllegalArgumentException("--load=%s must be positive".formatted(batchSizesByRate));
    }
    // An interrupted run must not leave its nodes or brokers running.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly)));
    measureAdrollup();
    measureKafka();
    System.out.printf("seed=%d cores=%d%n", seed, Runtime.getRuntime().availableProcessors());
    getLoads().forEach(this::printResults);
    return 0;
  }

  private void measureAdrollup() throws IOException, InterruptedException, TimeoutException {
    LocalCluster cluster = new LocalCluster(dataDirectory.resolve("adrollup"));
    cluster.openConfiguration().initializeCluster(List.of("us-east"), 1, Map.of(), false);
    try {
      cluster.startAll();
      cluster.waitUntilReady(TIMEOUT);
      try (ClusterClient client = new ClusterClient(cluster.readClusterFile())) {
        int replicaCount = cluster.readClusterFile().getNodes(NodeRole.CENTRAL).size();
        long expectedCount = replicaCount * measureSink("adrollup", client, warmup);
        client.waitUntilVisible(TIMEOUT);
        long storedCount =
            (long) client.readMetrics(NodeRole.CENTRAL).getSum("adrollup_stored_events");
        if (storedCount != expectedCount) {
          throw new IOException(
              "The replicas have storedCount=%d, expected %d"
                  .formatted(storedCount, expectedCount));
        }
      }
    } finally {
      cluster.stopAll();
    }
  }

  private void measureKafka()
      throws IOException, InterruptedException, TimeoutException, ExecutionException {
    try (KafkaCluster cluster = new KafkaCluster(libraryDirectory, dataDirectory)) {
      String bootstrapServers = cluster.startNodes();
      Duration remainingWarmup = warmup;
      for (int replicaCount : replicaCounts) {
        for (String compression : compressions) {
          try (KafkaSink sink = new KafkaSink(bootstrapServers, replicaCount, compression)) {
            measureSink("Kafka x%d %s".formatted(replicaCount, compression), sink, remainingWarmup);
            sink.checkRecordCount();
          }
          remainingWarmup = Duration.ZERO;
        }
      }
    }
  }

  /** Records a result for each load, and returns the number of distinct events sent. */
  private long measureSink(String system, EventSink sink, Duration warmupPerLoad)
      throws InterruptedException, TimeoutException {
    System.err.println("Measuring " + system);
    Catalog catalog = new Catalog(seed);
    long eventCount = 0;
    for (Load load : getLoads()) {
      eventCount += sendLoad(sink, catalog, load, warmupPerLoad.toMillis()).getEventCount();
    }
    for (Load load : getLoads()) {
      long startMs = System.currentTimeMillis() + UNTIMED_MS_PER_LOAD;
      TimeWindow window = new TimeWindow(startMs, startMs + duration.toMillis());
      IngestDriver driver = sendLoad(sink, catalog, load, window.getRemainingMs());
      List<Timing> timings = driver.getSamples().stream().map(IngestDriver.Sample::timing).toList();
      results.add(new Result(system, load, window.selectSamples(timings, timing -> timing)));
      eventCount += driver.getEventCount();
    }
    return eventCount;
  }

  /** Sends load for durationMs, and returns the drained driver. */
  private static IngestDriver sendLoad(EventSink sink, Catalog catalog, Load load, long durationMs)
      throws InterruptedException, TimeoutException {
    try (IngestDriver driver = new IngestDriver(sink, catalog, load.batchSize())) {
      driver.setRate(load.eventsPerSecond());
      Thread.sleep(durationMs);
      driver.drainBatches(TIMEOUT);
      return driver;
    }
  }

  private List<Load> getLoads() {
    return batchSizesByRate.entrySet().stream()
        .map(entry -> new Load(entry.getKey(), entry.getValue()))
        .toList();
  }

  private void printResults(Load load) {
    System.out.printf("%d events/s, %d per request%n", load.eventsPerSecond(), load.batchSize());
    List<Result> selected = results.stream().filter(result -> result.load().equals(load)).toList();
    for (Result result : selected) {
      System.out.printf(
          "  %-14s p50 %.2f  p90 %.2f  p99 %.2f  max %.1f ms  (%d requests)%n",
          result.system(),
          result.getPercentileMs(50),
          result.getPercentileMs(90),
          result.getPercentileMs(99),
          result.getPercentileMs(100),
          result.timings().size());
    }
    double kafkaMs =
        selected.stream()
            .skip(1)
            .mapToDouble(result -> result.getPercentileMs(99))
            .min()
            .orElseThrow();
    System.out.printf(
        "  p99 ratio to the fastest Kafka: %.2f (target: at most 0.5)%n",
        selected.getFirst().getPercentileMs(99) / kafkaMs);
  }
}
