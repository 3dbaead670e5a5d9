package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.workload.Catalog;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Measures how throughput and traffic change with the number of shards. */
@Command(
    name = "scale",
    description =
        "Runs clusters of several sizes, with one CPU for each central node, and compares their throughput with linear growth. Fails if an answer is wrong.")
public final class ScaleCommand implements Callable<Integer> {
  private static final int CONTROL_WARMUP_ROUNDS = 3;

  @Spec private CommandSpec spec;

  @Option(names = "--output-dir", required = true, description = "A directory for the clusters.")
  private Path outputDirectory;

  @Option(names = "--shards", split = ",", description = "Shard counts (default: 1,2,4,8).")
  private int[] shardCounts = {1, 2, 4, 8};

  @Option(names = "--seed", description = "Seed of the data and the queries (default: random).")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--events-per-shard",
      description = "A third of them are the warm-up (default: ${DEFAULT-VALUE}).")
  private long eventsPerShard = 9_000_000;

  @Option(
      names = "--seconds",
      description =
          "Duration of the timed queries; their warm-up takes three times as long (default: ${DEFAULT-VALUE}).")
  private int durationSeconds = 8;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A cluster setting. Repeatable.")
  private Map<String, String> settings = new TreeMap<>();

  @Option(
      names = "--shared-cpus",
      description = "Pins no process, to try the command on a small machine.")
  private boolean sharedCpus;

  @Option(names = "--dashboards", description = "Also times dashboard queries.")
  private boolean timesDashboards;

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    ResultTable table = new ResultTable();
    // Released log files would otherwise take more space than the stores.
    settings.putIfAbsent("log_retention", "1s");
    PrintWriter output = spec.commandLine().getOut();
    IndependentClusters control =
        new IndependentClusters(Files.createDirectories(outputDirectory), seed);
    for (int round = 0; round < CONTROL_WARMUP_ROUNDS; round++) {
      control.measureRates(2, Duration.ofSeconds(3));
    }
    for (int shardCount : shardCounts) {
      Path directory = Files.createTempDirectory(outputDirectory, shardCount + "-shards-");
      ResultTable.Column column = table.addColumn("shards=" + shardCount, shardCount);
      try (PinnedCluster cluster = new PinnedCluster(directory, shardCount, !sharedCpus)) {
        IndependentClusters.Rates rates = cluster.measureControl(control);
        column.addThroughput("Independent clusters, events/s", rates.eventsPerSecond());
        column.addThroughput("Independent clusters, scans/s", rates.queriesPerSecond());
        cluster.startNodes(settings);
        try (ClusterClient client = cluster.createClient()) {
          new ScaleRun(cluster, client, column, new Catalog(seed), shardCount * eventsPerShard)
              .measureCluster(Duration.ofSeconds(durationSeconds), timesDashboards);
        }
      }
      output.printf(Locale.ROOT, "%nseed %d, %,d events per shard%n", seed, eventsPerShard);
      table.printRows(output);
    }
    return 0;
  }
}
