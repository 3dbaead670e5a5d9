package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.benchmarks.load.ClosedLoop;
import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.workload.DeliveryPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.TimeoutException;

/**
 * Measures ingest as the replay of events that the sites saved while their links were cut. With
 * live writes, the CPUs that are left for the sites would set the rate.
 */
record ReplayRun(
    PinnedCluster cluster, ClusterClient client, ResultTable.Column column, DeliveryPlan plan) {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int WARMUP_DIVISOR = 3;

  /** The timed part of a replay. Before it, connections open and windows grow. */
  private static final double START_FRACTION = 0.1;

  private static final double END_FRACTION = 0.9;

  /** A replica's stored events at one time. */
  private record Progress(double seconds, double eventCount) {
    double interpolateSeconds(Progress next, double targetCount) {
      return seconds
          + (next.seconds - seconds) * (targetCount - eventCount) / (next.eventCount - eventCount);
    }
  }

  /** Replays a third of plan on all CPUs as a warm-up, and then times the rest on pinned nodes. */
  void measureIngest() throws IOException, InterruptedException, TimeoutException {
    long warmupBatchCount = plan.getBatchCount() / WARMUP_DIVISOR;
    saveWhileCut(0, warmupBatchCount);
    column.printProgress("Replaying the warm-up events");
    cluster.setLinksCut(false);
    client.waitUntilVisible(TIMEOUT);
    saveWhileCut(warmupBatchCount, plan.getBatchCount());
    client.waitUntilStoresIdle(TIMEOUT);
    cluster.setPinned(true);
    double warmupCount = (double) warmupBatchCount * plan.batchSize();
    timeReplay(warmupCount, (double) plan.generator().getEventCount() - warmupCount);
    cluster.setPinned(false);
  }

  private void saveWhileCut(long startIndex, long endIndex)
      throws IOException, InterruptedException {
    column.printProgress("Saving %d batches".formatted(endIndex - startIndex));
    cluster.setLinksCut(true);
    client.sendHistory(plan, startIndex, endIndex, TIMEOUT);
  }

  private void timeReplay(double storedCount, double eventCount)
      throws IOException, InterruptedException, TimeoutException {
    column.printProgress("Replaying the timed events");
    long linkBytes = cluster.fetchLinkBytes();
    double[] before = cluster.readCentralCpuSeconds();
    double compilerSeconds = cluster.readCompilerCpuSeconds();
    long startNanos = System.nanoTime();
    cluster.setLinksCut(false);
    double rate =
        measureFoldRate(
            storedCount + START_FRACTION * eventCount, storedCount + END_FRACTION * eventCount);
    column.addThroughput("Ingest, events/s", rate);
    client.waitUntilVisible(TIMEOUT);
    column.addValue(
        "Seconds until all events are on every replica", (System.nanoTime() - startNanos) / 1e9);
    column.addValue("Link bytes per event", (cluster.fetchLinkBytes() - linkBytes) / eventCount);
    client.waitUntilStoresIdle(TIMEOUT);
    DoubleSummaryStatistics cpuSeconds =
        ResultTable.summarizeIncrease(before, cluster.readCentralCpuSeconds());
    column.addThroughput(
        "Events per CPU second of the busiest node, compacted", eventCount / cpuSeconds.getMax());
    column.addValue("Central CPU microseconds per event", cpuSeconds.getSum() * 1e6 / eventCount);
    column.addValue("Busiest node's CPU / mean", cpuSeconds.getMax() / cpuSeconds.getAverage());
    column.addValue(
        "JIT compilers' CPU during ingest, % of the nodes'",
        100 * (cluster.readCompilerCpuSeconds() - compilerSeconds) / cpuSeconds.getSum());
  }

  /**
   * Returns the events per second from the mean time at which a replica has its share of
   * startCount, until the last replica has its share of endCount.
   */
  private double measureFoldRate(double startCount, double endCount)
      throws IOException, InterruptedException {
    List<ClusterFile.Node> nodes = cluster.listCentralNodes();
    int shardCount = cluster.getShardCount();
    double[][] seconds = new double[nodes.size()][];
    ClosedLoop.executeAll(
        nodes.size(),
        nodes.size(),
        index ->
            seconds[(int) index] =
                waitUntilStored(
                    nodes.get((int) index), startCount / shardCount, endCount / shardCount));
    return (endCount - startCount)
        / (Arrays.stream(seconds).mapToDouble(times -> times[1]).max().orElseThrow()
            - Arrays.stream(seconds).mapToDouble(times -> times[0]).average().orElseThrow());
  }

  /** Returns the time in seconds at which node reaches each of the ascending eventCounts. */
  private double[] waitUntilStored(ClusterFile.Node node, double... eventCounts)
      throws IOException, InterruptedException {
    double[] seconds = new double[eventCounts.length];
    Progress first = readProgress(node);
    Progress previous = first;
    Progress current = first;
    for (int index = 0; index < eventCounts.length; index++) {
      while (current.equals(first) || current.eventCount() < eventCounts[index]) {
        if (current.seconds() - first.seconds() > TIMEOUT.toSeconds()) {
          throw new IOException(
              "node=%s lacks eventCount=%.0f after timeout=%s"
                  .formatted(node.name(), eventCounts[index], TIMEOUT));
        }
        Thread.sleep(POLL_INTERVAL);
        previous = current;
        current = readProgress(node);
      }
      seconds[index] = previous.interpolateSeconds(current, eventCounts[index]);
    }
    return seconds;
  }

  private Progress readProgress(ClusterFile.Node node) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    double eventCount = client.readMetrics(node).getSum("adrollup_stored_events");
    return new Progress((startNanos + (System.nanoTime() - startNanos) / 2.0) / 1e9, eventCount);
  }
}
