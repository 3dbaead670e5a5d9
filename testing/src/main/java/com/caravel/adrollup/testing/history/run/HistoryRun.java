package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.testing.history.check.WriteIndex;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.HistoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;

/** Starts a local cluster, records a history under load and faults, and stops the cluster. */
public final class HistoryRun {
  private final RunOptions options;
  private final ClusterDriver cluster;
  private final HistoryFile history;
  private final Random seeds;

  private HistoryRun(RunOptions options, HistoryFile history) throws IOException {
    this.options = options;
    this.cluster = new ClusterDriver(options.dataDirectory);
    this.history = history;
    this.seeds = new Random(options.seed);
  }

  /** Records a run. If the cluster fails to recover, the history has the error and no end entry. */
  public static void recordHistory(RunOptions options, Path historyPath)
      throws IOException, InterruptedException {
    checkOptions(options, historyPath);
    try (HistoryFile history = new HistoryFile(historyPath)) {
      HistoryRun run = new HistoryRun(options, history);
      try {
        run.startCluster();
        run.runClients(historyPath);
      } catch (IOException e) {
        history.appendAction("aborted", e.toString());
      } finally {
        run.cluster.runCommand(List.of("local", "down"));
      }
    }
  }

  private static void checkOptions(RunOptions options, Path historyPath) {
    if (options.eventsPerSecond < 1 || options.queriesPerSecond < 1) {
      throw new IllegalArgumentException("--event-rate and --query-rate must be at least 1");
    }
    for (Path path : List.of(options.dataDirectory, historyPath)) {
      if (Files.exists(path) != options.resume) {
        throw new IllegalArgumentException(
            path + (options.resume ? " does not exist" : " exists; pass a new path or --resume"));
      }
    }
  }

  private void startCluster() throws IOException, InterruptedException {
    long maxLagMs = options.maxLag.toMillis();
    List<String> arguments =
        new ArrayList<>(List.of("local", "up", "--detach", "--set", "max_lag=" + maxLagMs + "ms"));
    arguments.addAll(options.clusterArguments);
    cluster.runCommand(arguments);
    List<String> sites =
        cluster.readClusterFile().getNodes(NodeRole.SITE).stream()
            .map(node -> Objects.requireNonNull(node.site()))
            .distinct()
            .toList();
    for (String site : sites) {
      // A cut outlasts an interrupted run.
      cluster.setLinkCut(site, false);
    }
    history.appendEntry(new HistoryEntry.Header(sites, maxLagMs));
    history.appendAction(options.resume ? "resumed" : "started", "seed " + options.seed);
  }

  private void runClients(Path historyPath) throws IOException, InterruptedException {
    WriteIndex previous = WriteIndex.readHistory(historyPath);
    ClusterFile clusterFile = cluster.readClusterFile();
    try (var client = new RecordingClient(clusterFile, history, previous.getNextWriteId())) {
      var writes = new WriteLoad(client, clusterFile.getNodes(NodeRole.SITE), seeds.nextLong());
      var reads = new ReadLoad(cluster, client, writes, seeds.nextLong());
      AtomicBoolean active = new AtomicBoolean(true);
      try (TaskGroup load = new TaskGroup(2)) {
        load.startTask(
            () ->
                writes.sendBlocks(previous.getNextBlockId(), options.eventsPerSecond, active::get));
        load.startTask(() -> reads.sendQueries(options.queriesPerSecond, active::get));
        try {
          runFaultsAndCommands(client);
        } finally {
          active.set(false);
          history.appendAction("load ended", "unacknowledged events are sent again");
        }
      }
      // Acknowledged events are not sent again, because that would conceal their loss.
      writes.sendUntilAcknowledged(WriteIndex.readHistory(historyPath).findUnacknowledgedParts());
      cluster.waitUntilReady(cluster.readClusterFile().nodes(), client);
      new FinalReads(cluster, client, history).readAllReplicas();
    }
  }

  private void runFaultsAndCommands(RecordingClient client)
      throws IOException, InterruptedException {
    var faults = new GroupFaults(cluster, client, history, options.maxLag, seeds.nextLong());
    var schedule = new FaultSchedule(cluster, faults, seeds.nextLong());
    AtomicBoolean active = new AtomicBoolean(true);
    try (TaskGroup tasks = new TaskGroup(Integer.MAX_VALUE)) {
      if (!options.faultsDisabled) {
        tasks.startTask(() -> schedule.injectFaults(options.faultInterval, active::get));
      }
      try {
        for (String command : options.commands) {
          tasks.startTask(
              () -> {
                Thread.sleep(options.duration.dividedBy(4));
                Polling.waitUntil("'" + command + "' succeeds", () -> tryCommand(command));
              });
        }
        Thread.sleep(options.duration);
      } finally {
        active.set(false);
      }
    }
  }

  private boolean tryCommand(String command) throws IOException, InterruptedException {
    history.appendAction("command started", command);
    try {
      String output = cluster.runCommand(List.of(command.split(" ", -1)));
      history.appendAction("command succeeded", command + "\n" + output.strip());
      return true;
    } catch (IOException e) {
      history.appendAction("command failed", command + "\n" + e.getMessage());
      return false;
    }
  }
}
