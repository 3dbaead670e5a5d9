package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.caravel.adrollup.workload.EventGenerator;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Compares placements on the same events and queries (journal/placement.md). */
@Command(
    name = "placement",
    description =
        "Compares three placements of events on many one-thread nodes in this process. Fails if an answer is wrong.")
public final class PlacementCommand implements Callable<Integer> {
  static final long END_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  static final long START_MS = END_MS - Duration.ofDays(8).toMillis();

  private static final int BATCH_SIZE = 32_768;

  @Spec private CommandSpec spec;

  @Option(names = "--output-dir", required = true, description = "A directory for the stores.")
  private Path outputDirectory;

  @Option(names = "--shards", split = ",", description = "Shard counts (default: 4,16,64).")
  private int[] shardCounts = {4, 16, 64};

  @Option(
      names = "--subset-size",
      description =
          "Shards of a small advertiser in the subset placement (default: ${DEFAULT-VALUE}).")
  private int subsetSize = 2;

  @Option(names = "--seed", description = "Seed of the data and the queries (default: random).")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--events",
      description =
          "Events in the 8 days of history, for any shard count; each takes 150 bytes of heap (default: ${DEFAULT-VALUE}).")
  private long eventCount = 40_000_000;

  @Option(
      names = "--seconds",
      description = "Duration of each query load (default: ${DEFAULT-VALUE}).")
  private int durationSeconds = 4;

  @Override
  public Integer call() throws IOException, InterruptedException {
    EventGenerator history = new EventGenerator(seed, eventCount, START_MS, END_MS);
    DeliveryPlan plan = new DeliveryPlan(history, BATCH_SIZE);
    List<EventBatch> batches =
        LongStream.range(0, plan.getBatchCount())
            .parallel()
            .mapToObj(index -> EventBatch.of(plan.getEvents(index)))
            .toList();
    ResultTable table = new ResultTable();
    DistinctAnswers answers = new DistinctAnswers();
    PrintWriter output = spec.commandLine().getOut();
    for (int shardCount : shardCounts) {
      Path directory =
          Files.createTempDirectory(Files.createDirectories(outputDirectory), "placement-");
      try (InProcessCluster cluster = new InProcessCluster(directory, shardCount)) {
        PlacementRun run =
            new PlacementRun(
                cluster, history, batches, answers, table, Duration.ofSeconds(durationSeconds));
        IdentityPlacement identity = new IdentityPlacement(cluster);
        run.measurePlacement("identity", identity);
        run.measurePlacement(
            "subset", new SubsetPlacement(cluster, subsetSize, identity.getStores().getFirst()));
        run.measurePlacement("home", new HomeReplicaPlacement(cluster, identity));
      }
      output.printf(Locale.ROOT, "%nseed %d, %,d events%n", seed, eventCount);
      table.printRows(output);
    }
    output.printf("%d distinct answers equal the reference%n", answers.checkAnswers(history));
    return 0;
  }
}
