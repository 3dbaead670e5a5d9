package com.caravel.adrollup.benchmarks.scenario;

import com.caravel.adrollup.benchmarks.load.TimeWindow;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.cli.local.link.LinkConditions;
import com.caravel.adrollup.cli.local.link.LinkControl;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.log.LogSettings;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.workload.DeliveryPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Cut links, lost nodes and pushback. */
final class FaultScenarios {
  private static final String LARGEST_SITE = DeliveryPlan.SITES.getFirst();
  private static final double MEAN_LOAD_SHARE = 1 / 3.3;
  private static final double LINK_HEADROOM = 1.5;

  private static final long PARENT_REMOVAL_MS = 3_000;
  private static final Pattern REPAIR_PATTERN =
      Pattern.compile("Finished a repair in (\\d+) ms.*unit=bytes, completedCount=(\\d+)");

  private FaultScenarios() {}

  /**
   * Cuts the largest site for eight phases; during the drain, kills a central node and cuts it
   * again for 1 s.
   */
  static Supplier<String> replayBacklog(ScenarioLoad load)
      throws IOException, InterruptedException, TimeoutException {
    int cutSeconds = 8 * load.workload.durationSeconds;
    long healMs = accumulateBacklog(load, cutSeconds);
    List<String> targetNodes = List.of("central-1");
    signalNodes(load, "KILL", targetNodes);
    load.setCut(LARGEST_SITE, true);
    Thread.sleep(1_000);
    load.setCut(LARGEST_SITE, false);
    TimeWindow drain = new TimeWindow(healMs, load.waitForWatermark().endMs());
    restoreNodes(load);
    return () -> describeDrain(load, cutSeconds, drain);
  }

  /** Drains a backlog over a link with 1.5 times the bandwidth that the peak needs. */
  static Supplier<String> replayOverNarrowLink(ScenarioLoad load)
      throws IOException, InterruptedException, TimeoutException {
    LinkControl links = load.cluster.getLinks();
    long startBytes = links.fetchByteCounts().getOrDefault(LARGEST_SITE, 0L);
    load.runPhase();
    long bytesPerSecond =
        (long)
            (LINK_HEADROOM
                * (links.fetchByteCounts().getOrDefault(LARGEST_SITE, 0L) - startBytes)
                / load.workload.durationSeconds);
    LinkConditions original = links.getConditions(LARGEST_SITE);
    links.updateConditions(
        LARGEST_SITE, _ -> new LinkConditions(false, original.roundTripMs(), bytesPerSecond));
    int cutSeconds = 2 * load.workload.durationSeconds;
    accumulateBacklog(load, cutSeconds);
    TimeWindow drain = load.waitForWatermark();
    links.updateConditions(LARGEST_SITE, _ -> original);
    return () ->
        "%.1f MB/s; %s".formatted(bytesPerSecond / 1e6, describeDrain(load, cutSeconds, drain));
  }

  /** Restarts a central node with an empty disk, while clients use the others. */
  static Supplier<String> rebuildReplica(ScenarioLoad load)
      throws IOException, InterruptedException {
    String nodeName = "central-3";
    signalNodes(load, "KILL", List.of(nodeName));
    TimeWindow outage = load.runPhase();
    Path dataDirectory = Path.of(load.cluster.readClusterFile().getNode(nodeName).dataDir());
    Files.move(dataDirectory, dataDirectory.resolveSibling(nodeName + ".lost-" + outage.endMs()));
    long startMs = System.currentTimeMillis();
    restoreNodes(load);
    TimeWindow rebuild = new TimeWindow(startMs, System.currentTimeMillis());
    load.runPhase();
    TimeWindow afterwards = new TimeWindow(rebuild.endMs(), load.runPhase().endMs());
    String copy = describeCopy(load.cluster.getProcess(nodeName).getLogFile());
    return () ->
        "%s; ready %.1f s after its start; %s%n  while it was down: %s%n  for two phases afterwards: %s"
            .formatted(
                copy,
                (rebuild.endMs() - startMs) / 1e3,
                load.getLatencies(rebuild),
                load.getLatencies(outage),
                load.getLatencies(afterwards));
  }

  /** Restarts a central node at once, and follows its lag for one phase after it is ready. */
  static Supplier<String> restartReplica(ScenarioLoad load)
      throws IOException, InterruptedException {
    String nodeName = "central-3";
    signalNodes(load, "KILL", List.of(nodeName));
    load.cluster.stopProcesses(List.of(nodeName));
    long startMs = System.currentTimeMillis();
    restoreNodes(load);
    long readyMs = System.currentTimeMillis();
    ClusterFile.Node node = load.cluster.readClusterFile().getNode(nodeName);
    StringJoiner lags = new StringJoiner(" ");
    for (int second = 0; second < load.workload.durationSeconds; second++) {
      lags.add(
          "%.1f"
              .formatted(
                  load.getClient().readMetrics(node).getMax("adrollup_watermark_lag_seconds")));
      Thread.sleep(1_000);
    }
    TimeWindow window = new TimeWindow(startMs, System.currentTimeMillis());
    return () ->
        "ready %.1f s after its start; its lag in each further second: %s s; %s"
            .formatted((readyMs - startMs) / 1e3, lags, load.getLatencies(window));
  }

  /** Splits the first shard onto six new nodes. */
  static Supplier<String> splitShard(ScenarioLoad load) throws IOException, InterruptedException {
    List<ClusterFile.Node> oldNodes = load.cluster.readClusterFile().nodes();
    long startMs = System.currentTimeMillis();
    load.changeTopology("split-shard", "0");
    long endMs = System.currentTimeMillis();
    load.avoidNodes(List.of());
    List<String> copies = new ArrayList<>();
    for (ClusterFile.Node node : load.cluster.readClusterFile().nodes()) {
      if (!oldNodes.contains(node)) {
        copies.add(describeCopy(load.cluster.getProcess(node.name()).getLogFile()));
      }
    }
    TimeWindow afterwards = load.runPhase();
    // The clients use the parent's nodes, which stop in the command's last step.
    TimeWindow split = new TimeWindow(startMs, endMs - PARENT_REMOVAL_MS);
    return () ->
        "done after %.1f s; %s%n  copied and filtered: %s%n  in the next phase: %s"
            .formatted(
                (endMs - startMs) / 1e3,
                load.getLatencies(split),
                String.join("; ", copies),
                load.getLatencies(afterwards));
  }

  /** Sends signal to one site node and one central node, while clients use the others. */
  static Supplier<String> loseNodes(ScenarioLoad load, String signal)
      throws IOException, InterruptedException {
    List<String> targetNodes = List.of(LARGEST_SITE + "-1", "central-2");
    signalNodes(load, signal, targetNodes);
    TimeWindow outage = load.runPhase();
    signalNodes(load, "CONT", targetNodes);
    restoreNodes(load);
    return () -> load.getLatencies(outage).toString();
  }

  /**
   * Waits for a refusal at max_outage, then for one at the disk reserve, and for writes to resume.
   */
  static Supplier<String> triggerPushback(ScenarioLoad load)
      throws IOException, InterruptedException, TimeoutException {
    load.setLoad(MEAN_LOAD_SHARE, 1);
    changeSetting(load, "max_outage=30s");
    load.setCut(LARGEST_SITE, true);
    String outageRefusal = waitForWriteOutcome(load, false);
    load.setCut(LARGEST_SITE, false);
    String outageRecovery = waitForWriteOutcome(load, true);
    changeSetting(load, "max_outage=" + LogSettings.MAX_OUTAGE.defaultText());
    changeSetting(load, "log_disk_reserve=1000TB");
    String diskRefusal = waitForWriteOutcome(load, false);
    changeSetting(load, "log_disk_reserve=" + LogSettings.DISK_RESERVE.defaultText());
    String diskRecovery = waitForWriteOutcome(load, true);
    load.setLoad(1, 1);
    return () ->
        "max_outage=30s: %s, %s; disk reserve: %s, %s"
            .formatted(outageRefusal, outageRecovery, diskRefusal, diskRecovery);
  }

  /** Repeats an event of the history, which changes no count, until it is accepted or refused. */
  private static String waitForWriteOutcome(ScenarioLoad load, boolean accepted)
      throws IOException, InterruptedException, TimeoutException {
    long startMs = System.currentTimeMillis();
    for (long elapsedMs = 0;
        elapsedMs < ScenarioLoad.TIMEOUT.toMillis();
        elapsedMs = System.currentTimeMillis() - startMs) {
      try {
        load.getClient().sendBackfill(0, Json.toBytes(load.history.getEvent(0)));
        if (accepted) {
          return "accepted again after %d ms".formatted(elapsedMs);
        }
      } catch (ApiException e) {
        if (!accepted) {
          return "%s with Retry-After %s after %d ms"
              .formatted(e.getCode(), e.getRetryAfter(), elapsedMs);
        }
      }
      Thread.sleep(100);
    }
    throw new TimeoutException(
        "No write had accepted=%s within timeout=%s".formatted(accepted, ScenarioLoad.TIMEOUT));
  }

  private static void changeSetting(ScenarioLoad load, String assignment)
      throws IOException, InterruptedException, TimeoutException {
    load.changeSetting(assignment);
    load.waitForWatermark();
  }

  /** Cuts the link at mean load, heals it at peak load, and returns the time of healing. */
  private static long accumulateBacklog(ScenarioLoad load, int cutSeconds)
      throws IOException, InterruptedException {
    load.setLoad(MEAN_LOAD_SHARE, 1);
    load.setCut(LARGEST_SITE, true);
    Thread.sleep(Duration.ofSeconds(cutSeconds));
    load.setLoad(1, 1);
    load.setCut(LARGEST_SITE, false);
    return System.currentTimeMillis();
  }

  /** Describes the last repair from its first request until its files are installed. */
  private static String describeCopy(Path logFile) throws IOException {
    MatchResult repair =
        REPAIR_PATTERN
            .matcher(Files.readString(logFile))
            .results()
            .reduce((_, later) -> later)
            .orElseThrow(
                () -> new IOException("logFile=%s records no file copy".formatted(logFile)));
    double seconds = Long.parseLong(repair.group(1)) / 1e3;
    double megabytes = Long.parseLong(repair.group(2)) / 1e6;
    return "%.0f MB in %.2f s, %.0f MB/s".formatted(megabytes, seconds, megabytes / seconds);
  }

  private static String describeDrain(ScenarioLoad load, int cutSeconds, TimeWindow drain) {
    return "a cut of %d s drained in %.1f s; %s"
        .formatted(cutSeconds, (drain.endMs() - drain.startMs()) / 1e3, load.getLatencies(drain));
  }

  /** Lets the requests to nodeNames finish, then sends signal to those that are running. */
  private static void signalNodes(ScenarioLoad load, String signal, List<String> nodeNames)
      throws IOException, InterruptedException {
    load.avoidNodes(nodeNames);
    Thread.sleep(1_000);
    for (String name : nodeNames) {
      Optional<ProcessHandle> process = load.cluster.getProcess(name).findRunning();
      if (process.isPresent()
          && new ProcessBuilder("kill", "-" + signal, Long.toString(process.get().pid()))
                  .start()
                  .waitFor()
              != 0) {
        throw new IOException("Cannot send signal=%s to node=%s".formatted(signal, name));
      }
    }
  }

  private static void restoreNodes(ScenarioLoad load) throws IOException, InterruptedException {
    load.cluster.startAll();
    load.cluster.waitUntilReady(ScenarioLoad.TIMEOUT);
    load.avoidNodes(List.of());
  }
}
