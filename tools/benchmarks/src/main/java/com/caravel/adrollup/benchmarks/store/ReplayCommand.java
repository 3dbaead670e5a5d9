package com.caravel.adrollup.benchmarks.store;

import com.caravel.adrollup.benchmarks.load.AnswerChecker;
import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.benchmarks.load.ClusterMetrics;
import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.caravel.adrollup.workload.EventGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Measures how fast the three replicas of one shard fold the backlog of a cut. */
@Command(
    name = "replay",
    description =
        "Starts a local cluster of one shard. In each round it cuts the sites, fills their logs, heals the links and times the replay. Exits with 1 if the final totals are wrong.")
public final class ReplayCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final int BATCH_SIZE = 5_000;

  /** The density of event times: 3 billion events in a cut of six hours. */
  private static final int EVENTS_PER_MILLISECOND = 139;

  @Spec private CommandSpec command;

  @Option(names = "--data-dir", required = true, description = "A new directory for the cluster.")
  private Path dataDirectory;

  @Option(names = "--events", description = "Events per round (default: ${DEFAULT-VALUE}).")
  private long roundEventCount = 40_000_000;

  @Option(
      names = "--rounds",
      description =
          "Rounds of new events, before one that repeats a quarter of the first (default: ${DEFAULT-VALUE}).")
  private int roundCount = 3;

  @Option(
      names = "--sites",
      description = "Number of sites, at most 6 (default: ${DEFAULT-VALUE}).")
  private int siteCount = 1;

  @Option(names = "--seed", description = "Seed of the data (default: random).")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    long roundBatchCount = Math.ceilDiv(roundEventCount, BATCH_SIZE);
    long eventCount = roundCount * roundBatchCount * BATCH_SIZE;
    long endMs = System.currentTimeMillis();
    DeliveryPlan plan =
        new DeliveryPlan(
            new EventGenerator(
                seed, eventCount, endMs - eventCount / EVENTS_PER_MILLISECOND, endMs),
            BATCH_SIZE);
    getOutput().printf("seed %d, %d cores%n", seed, Runtime.getRuntime().availableProcessors());
    LocalCluster cluster = new LocalCluster(dataDirectory);
    cluster
        .openConfiguration()
        .initializeCluster(listSites(), 1, Map.of("log_retention", "1s"), false);
    try {
      cluster.startAll();
      cluster.waitUntilReady(TIMEOUT);
      try (ClusterClient client = new ClusterClient(cluster.readClusterFile())) {
        for (int round = 1; round <= roundCount; round++) {
          getOutput().printf("round %d: ", round);
          measureReplay(cluster, client, plan, (round - 1) * roundBatchCount, roundBatchCount);
        }
        getOutput().print("duplicates: ");
        measureReplay(cluster, client, plan, 0, Math.ceilDiv(roundBatchCount, 4));
        return checkTotals(client, plan.generator(), endMs) ? 0 : 1;
      }
    } finally {
      cluster.stopAll();
    }
  }

  private void measureReplay(
      LocalCluster cluster,
      ClusterClient client,
      DeliveryPlan plan,
      long startIndex,
      long batchCount)
      throws IOException, InterruptedException, TimeoutException {
    setCut(cluster, true);
    client.sendHistory(plan, startIndex, startIndex + batchCount, TIMEOUT);
    double startCpuSeconds = client.readMetrics(NodeRole.CENTRAL).getCpuSeconds();
    long startNanos = System.nanoTime();
    setCut(cluster, false);
    client.waitUntilVisible(TIMEOUT);
    double visibleSeconds = (System.nanoTime() - startNanos) / 1e9;
    client.waitUntilCompacted(TIMEOUT);
    ClusterMetrics metrics = client.readMetrics(NodeRole.CENTRAL);
    long eventCount = batchCount * BATCH_SIZE;
    getOutput()
        .printf(
            "%,d events on all replicas %.1f s after the heal, %,.0f events/s; compacted after %.1f s; %.2f CPU us per event on the central nodes; %.0f segments%n",
            eventCount,
            visibleSeconds,
            eventCount / visibleSeconds,
            (System.nanoTime() - startNanos) / 1e9,
            (metrics.getCpuSeconds() - startCpuSeconds) * 1e6 / eventCount,
            metrics.getMax("adrollup_store_segments"));
  }

  private boolean checkTotals(ClusterClient client, EventGenerator events, long endMs)
      throws IOException, InterruptedException {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("from", "2000-01-01T00:00:00Z")
            .put("to", Instant.ofEpochMilli(endMs + 1).toString());
    request.putArray("group_by").add("advertiser");
    AnswerChecker checker = new AnswerChecker();
    checker.addAnswer(request, client.executeQuery(request));
    AnswerChecker.Result result = checker.checkAnswers(events, List.of());
    getOutput().println("Totals of every advertiser: " + result);
    return result.exactCount() == 1 && result.differences().isEmpty();
  }

  private void setCut(LocalCluster cluster, boolean cut) throws IOException {
    for (String site : listSites()) {
      cluster.getLinks().updateConditions(site, conditions -> conditions.withCut(cut));
    }
  }

  private List<String> listSites() {
    return DeliveryPlan.SITES.stream().limit(siteCount).toList();
  }

  private PrintWriter getOutput() {
    return command.commandLine().getOut();
  }
}
