package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.workload.EventGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The control of the scale benchmark: one-shard clusters in this process that exchange nothing.
 * Each does the same work, so they fall short of linear only because CPUs share cores, caches and
 * memory.
 */
final class IndependentClusters {
  private static final int BATCH_SIZE = 5_000;
  private static final long BATCH_COUNT = 160;

  /** The work of all clusters together, divided by the CPU time of the mean node. */
  record Rates(double eventsPerSecond, double queriesPerSecond) {}

  private final Path outputDirectory;
  private final EventGenerator history;
  private final List<EventBatch> batches;

  IndependentClusters(Path outputDirectory, long seed) {
    this.outputDirectory = outputDirectory;
    long endMs = System.currentTimeMillis();
    history =
        new EventGenerator(
            seed, BATCH_COUNT * BATCH_SIZE, endMs - Duration.ofHours(4).toMillis(), endMs);
    batches =
        LongStream.range(0, BATCH_COUNT)
            .parallel()
            .mapToObj(index -> history.getEvents(index * BATCH_SIZE, (index + 1) * BATCH_SIZE))
            .map(EventBatch::of)
            .toList();
  }

  /** Folds and compacts the same events on every node, and then scans them for scanDuration. */
  Rates measureRates(int clusterCount, Duration scanDuration)
      throws IOException, InterruptedException {
    int nodeCount = Topology.REPLICATION_FACTOR * clusterCount;
    Path directory = Files.createTempDirectory(outputDirectory, "control-");
    try (InProcessCluster nodes = new InProcessCluster(directory, clusterCount)) {
      double[] beforeFolds = nodes.getCpuSecondsByNode();
      List<ShardStore> stores =
          nodes.loadStores(batches, batch -> Collections.nCopies(nodeCount, batch));
      double foldSeconds =
          ResultTable.summarizeIncrease(beforeFolds, nodes.getCpuSecondsByNode()).getAverage();
      List<QueryService> services = new ArrayList<>();
      for (int index = 0; index < clusterCount; index++) {
        services.addAll(nodes.startServices(index, List.of(stores.get(index))));
      }
      TimedLoop scans = new TimedLoop(2 * nodeCount, index -> runScan(services, index));
      scans.runFor(scanDuration.dividedBy(4));
      double[] beforeScans = nodes.getCpuSecondsByNode();
      long queryCount = scans.runFor(scanDuration).operationCount();
      return new Rates(
          clusterCount * (double) history.getEventCount() / foldSeconds,
          queryCount
              / ResultTable.summarizeIncrease(beforeScans, nodes.getCpuSecondsByNode())
                  .getAverage());
    }
  }

  private void runScan(List<QueryService> services, long index)
      throws IOException, InterruptedException {
    String request = ScaleRun.createScanRequest(history, index / services.size()).toString();
    QueryService service = services.get((int) (index % services.size()));
    Futures.await(service.execute(ReportQueryParser.parseQuery(request)));
  }
}
