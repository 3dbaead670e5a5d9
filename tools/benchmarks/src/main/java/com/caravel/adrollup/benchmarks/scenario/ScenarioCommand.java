package com.caravel.adrollup.benchmarks.scenario;

import com.caravel.adrollup.benchmarks.load.AnswerChecker;
import com.caravel.adrollup.benchmarks.load.TimeWindow;
import com.caravel.adrollup.benchmarks.load.WorkloadOptions;
import com.caravel.adrollup.benchmarks.scale.CpuAffinity;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.cli.local.link.LinkConditions;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs fault scenarios, one after another, on one cluster under continuous load. */
@Command(
    name = "scenario",
    description =
        "Starts a local cluster, runs scenarios with --event-rate as the peak and --seconds as the length of a phase, and checks the final totals.")
public final class ScenarioCommand implements Callable<Integer> {
  private static final List<Integer> ROUND_TRIPS_MS = List.of(70, 2, 80, 90, 250, 150);
  private static final Map<String, Scenario> SCENARIOS =
      new TreeMap<>(
          Map.ofEntries(
              Map.<String, Scenario>entry(
                  "replay", (load, _) -> FaultScenarios.replayBacklog(load)),
              Map.entry("narrow-link", (load, _) -> FaultScenarios.replayOverNarrowLink(load)),
              Map.entry("rebuild", (load, _) -> FaultScenarios.rebuildReplica(load)),
              Map.entry("restart", (load, _) -> FaultScenarios.restartReplica(load)),
              Map.entry("split", (load, _) -> FaultScenarios.splitShard(load)),
              Map.entry("kill", (load, _) -> FaultScenarios.loseNodes(load, "KILL")),
              Map.entry("pause", (load, _) -> FaultScenarios.loseNodes(load, "STOP")),
              Map.entry("pushback", (load, _) -> FaultScenarios.triggerPushback(load)),
              Map.entry("hot-advertiser", (load, _) -> SkewScenarios.addHotAdvertiser(load)),
              Map.entry("reconcile", new ReconciliationScenario()),
              Map.entry("query-flood", SkewScenarios::floodQueries),
              Map.entry("query-results", SkewScenarios::floodLargeResults),
              Map.entry("late-burst", (load, _) -> SkewScenarios.sendLateBurst(load)),
              Map.entry("query-overload", (load, _) -> OverloadScenarios.overloadQueries(load)),
              Map.entry("ingest-overload", new IngestOverloadScenario()),
              Map.entry("slow-clients", (load, _) -> OverloadScenarios.stallClients(load))));

  private record Outcome(
      String name, TimeWindow baseline, long endMs, Supplier<String> description) {}

  @Spec private CommandSpec command;
  @Mixin private WorkloadOptions workload;

  @Option(names = "--data-dir", required = true, description = "A new directory for the cluster.")
  private Path dataDirectory;

  @Option(
      names = "--sites",
      description = "Number of sites, at most 6 (default: ${DEFAULT-VALUE}).")
  private int siteCount = 6;

  @Option(names = "--shards", description = "Number of shards (default: ${DEFAULT-VALUE}).")
  private int shardCount = 2;

  @Option(
      names = "--node-cores",
      description =
          "Pins each central node to this many cores of its own, and all other processes to the rest. By default all processes share all cores.")
  private int nodeCoreCount;

  @Parameters(
      paramLabel = "SCENARIO",
      arity = "1..*",
      description =
          "replay, narrow-link, rebuild, restart, split, kill, pause, pushback, reconcile, hot-advertiser, query-flood, query-results, late-burst, query-overload, ingest-overload or slow-clients.")
  private List<String> names;

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    // Only rebuild and the query scenarios leave no state behind.
    List<String> statefulNames =
        names.stream()
            .filter(name -> !name.startsWith("query-") && !name.equals("rebuild"))
            .toList();
    if (!SCENARIOS.keySet().containsAll(names)
        || new HashSet<>(statefulNames).size() < statefulNames.size()) {
      throw new ParameterException(
          command.commandLine(),
          "%s must be elements of %s, and only rebuild and query scenarios may repeat"
              .formatted(names, SCENARIOS.keySet()));
    }
    if (nodeCoreCount * shardCount * Topology.REPLICATION_FACTOR
        >= Runtime.getRuntime().availableProcessors()) {
      throw new ParameterException(
          command.commandLine(),
          "--node-cores=%d leaves no core for the sites and the driver".formatted(nodeCoreCount));
    }
    List<String> sites = DeliveryPlan.SITES.stream().limit(siteCount).toList();
    Map<String, String> settings = new TreeMap<>(Map.of("log_retention", "10s"));
    names.forEach(
        name -> settings.putAll(Objects.requireNonNull(SCENARIOS.get(name)).getSettings()));
    LocalCluster cluster = new LocalCluster(dataDirectory);
    cluster.openConfiguration().initializeCluster(sites, shardCount, settings, false);
    try {
      for (String site : sites) {
        cluster
            .getLinks()
            .updateConditions(
                site,
                _ ->
                    new LinkConditions(
                        false, ROUND_TRIPS_MS.get(DeliveryPlan.SITES.indexOf(site)), 0));
      }
      cluster.startAll();
      cluster.waitUntilReady(ScenarioLoad.TIMEOUT);
      if (nodeCoreCount > 0) {
        pinProcesses(cluster.readClusterFile());
      }
      try (ScenarioLoad load = new ScenarioLoad(cluster, workload)) {
        boolean completed = runScenarios(load);
        return checkTotals(load) && completed ? 0 : 1;
      }
    } finally {
      cluster.stopAll();
    }
  }

  private void pinProcesses(ClusterFile cluster) throws IOException, InterruptedException {
    List<Integer> freeCpus = CpuAffinity.readAllowedCpus();
    for (ClusterFile.Node node : cluster.getNodes(NodeRole.CENTRAL)) {
      CpuAffinity.pinProcess(
          Objects.requireNonNull(node.pid()), freeCpus.subList(0, nodeCoreCount));
      freeCpus = freeCpus.subList(nodeCoreCount, freeCpus.size());
    }
    for (ClusterFile.Node node : cluster.getNodes(NodeRole.SITE)) {
      CpuAffinity.pinProcess(Objects.requireNonNull(node.pid()), freeCpus);
    }
    CpuAffinity.pinProcess(ProcessHandle.current().pid(), freeCpus);
  }

  static ObjectNode createAllTimeRequest() {
    return Json.MAPPER
        .createObjectNode()
        .put("from", "2000-01-01T00:00:00Z")
        .put("to", "2100-01-01T00:00:00Z");
  }

  private boolean runScenarios(ScenarioLoad load)
      throws IOException, InterruptedException, TimeoutException {
    PrintWriter output = command.commandLine().getOut();
    DeliveryPlan history = new DeliveryPlan(load.history, workload.getBatchSize());
    load.getClient().sendHistory(history, 0, history.getBatchCount(), ScenarioLoad.TIMEOUT);
    load.getClient().waitUntilVisible(ScenarioLoad.TIMEOUT);
    load.setLoad(1, 1);
    Thread.sleep(Duration.ofSeconds(workload.warmupSeconds));
    output.printf("%s%n%s%n", workload, LatencyChart.LEGEND);
    List<Outcome> outcomes = new ArrayList<>();
    // A scenario is printed after the next baseline, by which time its requests have finished.
    Queue<Outcome> unprinted = new ArrayDeque<>();
    try {
      for (String name : names) {
        load.waitForWatermark();
        double startCpuSeconds = load.readCpuSeconds();
        TimeWindow baseline = load.runPhase();
        printOutcome(load, unprinted.poll());
        output.printf(
            "%nRunning %s; the peak uses %.1f cores%n",
            name, (load.readCpuSeconds() - startCpuSeconds) / workload.durationSeconds);
        Supplier<String> description =
            Objects.requireNonNull(SCENARIOS.get(name)).execute(load, baseline);
        outcomes.add(new Outcome(name, baseline, System.currentTimeMillis(), description));
        unprinted.add(outcomes.getLast());
      }
    } catch (IOException | TimeoutException e) {
      output.println("The scenario failed: " + e);
    }
    load.drainDrivers();
    printOutcome(load, unprinted.poll());
    return outcomes.size() == names.size();
  }

  private void printOutcome(ScenarioLoad load, @Nullable Outcome outcome) {
    if (outcome != null) {
      command
          .commandLine()
          .getOut()
          .printf(
              "%s: %s%n  before: %s%n%s",
              outcome.name(),
              outcome.description().get(),
              load.getLatencies(outcome.baseline()),
              LatencyChart.drawChart(
                  load.getTimingsBySeries(),
                  new TimeWindow(outcome.baseline().startMs(), outcome.endMs())));
    }
  }

  /**
   * Compares every advertiser's totals with the reference, except those that scenarios have
   * checked.
   */
  private boolean checkTotals(ScenarioLoad load)
      throws IOException, InterruptedException, TimeoutException {
    load.getClient().waitUntilVisible(ScenarioLoad.TIMEOUT);
    ObjectNode request = createAllTimeRequest();
    request.putArray("group_by").add("advertiser");
    request
        .putArray("filters")
        .addObject()
        .put("dimension", "advertiser")
        .put("op", "not_in")
        .putArray("values")
        .add(SkewScenarios.HOT_ADVERTISER)
        .add(SkewScenarios.LATE_ADVERTISER);
    AnswerChecker checker = new AnswerChecker();
    checker.addAnswer(request, load.executeQuery(request));
    AnswerChecker.Result result =
        checker.checkAnswers(
            load.history, AnswerChecker.listDeliveries(load.ingest, load.freshness));
    command
        .commandLine()
        .getOut()
        .printf("%nTotals after %,d live events: %s%n", load.ingest.getEventCount(), result);
    return result.exactCount() == 1 && result.differences().isEmpty();
  }
}
