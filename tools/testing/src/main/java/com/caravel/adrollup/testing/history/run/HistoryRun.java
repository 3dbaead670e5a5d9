package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.testing.history.check.WriteIndex;
import com.caravel.adrollup.testing.history.record.DeclaredFields;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.HistoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import java.util.regex.Pattern;

/** Records a history under load and faults, on a new local cluster or a deployed one. */
public final class HistoryRun {
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(500);
  private static final int REPORT_CLIENT_COUNT = 4;
  private static final Duration CLIENT_INTERVAL = Duration.ofSeconds(1);

  private static final Pattern COMMAND_ARGUMENT = Pattern.compile("\"[^\"]*\"|[^ ]+");

  private final RunOptions options;
  private final TargetCluster cluster;
  private final HistoryFile history;
  private final Random seeds;

  private HistoryRun(RunOptions options, HistoryFile history) throws IOException {
    this.options = options;
    this.cluster =
        options.deployed
            ? new DeployedCluster(options.dataDirectory, history)
            : new ClusterDriver(options.dataDirectory);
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
        if (options.writer > 0) {
          WriterRun.recordWrites(options, run.cluster, history);
        } else {
          run.runClients(historyPath);
        }
      } catch (IOException e) {
        history.appendAction("aborted", e.toString());
      } finally {
        run.cluster.stopCluster();
      }
      if (run.cluster instanceof ClusterDriver driver) {
        driver.recordLogs(history);
        if (options.hasClosedDays()) {
          history.appendEntry(driver.verifyBackups());
        }
      }
    }
  }

  private static void checkOptions(RunOptions options, Path historyPath) {
    if (options.eventsPerSecond < 1
        || options.maxFinalEventsPerSecond < 1
        || options.queriesPerSecond < 1) {
      throw new IllegalArgumentException(
          "--event-rate, --max-final-event-rate and --query-rate must be at least 1");
    }
    if (options.writer < 0 || options.writer > (options.deployed ? WriterRun.MAX_WRITER : 0)) {
      throw new IllegalArgumentException(
          "--writer needs --deployed, and must be from 1 to " + WriterRun.MAX_WRITER);
    }
    if (options.deployed && !options.clusterArguments.isEmpty()) {
      throw new IllegalArgumentException("--deployed takes no options for 'adrollup local up'");
    }
    if (options.hasClosedDays()
        && (options.resume || options.faultsDisabled || options.wholeShardFaults)) {
      throw new IllegalArgumentException(
          "--closed-day-events excludes --resume, --no-faults and --whole-shard-faults");
    }
    if (options.zoneFaults && (options.deployed || !options.hasClosedDays())) {
      throw new IllegalArgumentException(
          "--zone-faults needs --closed-day-events, and excludes --deployed");
    }
    for (Path path :
        options.deployed ? List.of(historyPath) : List.of(options.dataDirectory, historyPath)) {
      if (Files.exists(path) != options.resume) {
        throw new IllegalArgumentException(
            path + (options.resume ? " does not exist" : " exists; pass a new path or --resume"));
      }
    }
  }

  private void startCluster() throws IOException, InterruptedException {
    cluster.startCluster(options);
    long maxLagMs = cluster.directory.readTopology().settings().getMillis(CommonSettings.MAX_LAG);
    history.appendEntry(
        new HistoryEntry.Header(cluster.listSites(), maxLagMs, options.maxClockOffset.toMillis()));
    history.appendEntry(
        new HistoryEntry.Requirements(options.listRequiredMechanisms(cluster.hasSqlPorts())));
    history.appendAction(options.resume ? "resumed" : "started", "seed " + options.seed);
  }

  private void runClients(Path historyPath) throws IOException, InterruptedException {
    WriteIndex previous = WriteIndex.readHistory(historyPath);
    ClusterFile clusterFile = cluster.readClusterFile();
    try (var client = new RecordingClient(clusterFile, history, previous.getNextWriteId())) {
      cluster.waitUntilReady(clusterFile.nodes(), client);
      var writes =
          new WriteLoad(
              client,
              clusterFile.getNodes(NodeRole.SITE),
              previous.getNextBlockId(),
              seeds.nextLong());
      var reads = new ReadLoad(cluster, client, writes, seeds.nextLong());
      var warehouse = new Warehouse(cluster, client, seeds.nextLong());
      var counters = new CounterSampler(cluster, client);
      ClosedDays days = ClosedDays.createAt(System.currentTimeMillis());
      var billing = new BillingClient(cluster, client, history, days, seeds.nextLong());
      if (options.hasClosedDays()) {
        writes.loadClosedDays(days, options.closedDayEventCount, options.backfillShare);
      }
      var zoneClients = new ZoneClients(cluster, client, history);
      boolean hasZoneClients =
          options.hasClosedDays() && cluster.hasZones() && (options.deployed || options.zoneFaults);
      if (options.zoneFaults && !hasZoneClients) {
        throw new IOException("--zone-faults needs a cluster with zones");
      }
      options.sleepUntilStart();
      history.appendAction("load started", "every node is ready");
      AtomicBoolean active = new AtomicBoolean(true);
      // The warehouse needs its cursor before the load, or it would learn nothing from the feed.
      Polling.waitUntil("the warehouse has a cursor", warehouse::applyNextPage);
      try (TaskGroup load = new TaskGroup(Integer.MAX_VALUE)) {
        load.startTask(() -> writes.sendBlocks(createEventRate(), active::get));
        load.startTask(() -> reads.sendQueries(options.queriesPerSecond, active::get));
        load.repeatTask(CLIENT_INTERVAL, active::get, warehouse::applyNextPage);
        load.repeatTask(CLIENT_INTERVAL, active::get, counters::sampleCounters);
        load.repeatTask(REPORT_INTERVAL, active::get, reads::readSqlReport);
        if (cluster.hasSqlPorts()) {
          load.repeatTask(REPORT_INTERVAL, active::get, reads::readWireReport);
        }
        load.repeatTask(REPORT_INTERVAL, active::get, reads::readDeclaredDimension);
        if (options.hasClosedDays()) {
          var constantDays = new ConstantDayReads(cluster, client, days, seeds.nextLong());
          for (int index = 0; index < REPORT_CLIENT_COUNT; index++) {
            load.repeatTask(REPORT_INTERVAL, active::get, constantDays::readReport);
          }
          load.repeatTask(CLIENT_INTERVAL, active::get, constantDays::readFullMerge);
          load.repeatTask(CLIENT_INTERVAL, active::get, constantDays::exportDay);
          load.repeatTask(CLIENT_INTERVAL, active::get, reads::exportRecentEvents);
        }
        if (hasZoneClients) {
          zoneClients.startClients(load, active::get, reads, billing);
        } else if (options.hasClosedDays()) {
          load.repeatTask(CLIENT_INTERVAL, active::get, billing::billNextDay);
        }
        try {
          runFaultsAndCommands(client, writes);
          if (options.hasClosedDays()
              && !options.zoneFaults
              && cluster instanceof ClusterDriver driver) {
            // The random faults mostly have more nodes down than a statement tolerates.
            var faults = new GroupFaults(driver, client, history, options, options.seed);
            faults.runWithNodesDown(billing::waitForNextStatement);
            faults.billWithNodesPausedAndLinkCut(billing);
          }
        } finally {
          active.set(false);
          history.appendAction("load ended", "unacknowledged events are sent again");
        }
      }
      for (Path writerHistory : options.writerHistories) {
        WriterRun.importWrites(writerHistory, history);
      }
      // Acknowledged events are not sent again, because that would conceal their loss.
      writes.sendUntilAcknowledged(WriteIndex.readHistory(historyPath).findFinalParts());
      cluster.waitUntilReady(cluster.readClusterFile().nodes(), client);

      if (options.hasClosedDays()) {
        if (!hasZoneClients) {
          // The statements of the load may not have reached a day that the adjustments change.
          billing.billEarlierDays();
        }
        writes.adjustClosedDays();
      }
      history.appendEntry(warehouse.finishCopy());
      counters.sampleCounters();
      history.appendEntry(counters.getCounters());
      new FinalReads(cluster, client, history, options.declaredFields, seeds.nextLong())
          .readAllReplicas(WriteIndex.readHistory(historyPath).listRevisedIdentities());
      // These come last, so that a history has the recounts even if no statement succeeds.
      if (options.hasClosedDays()) {
        billing.finishChain();
      }
      if (hasZoneClients) {
        zoneClients.readFinalLists();
      }
      history.appendEntry(new HistoryEntry.End(TargetCluster.getNames(cluster.listCentralNodes())));
    }
  }

  /** Returns the events per second of a load that starts now. */
  private IntSupplier createEventRate() {
    long startNanos = System.nanoTime();
    return () ->
        System.nanoTime() - startNanos < options.duration.toNanos()
            ? options.eventsPerSecond
            : Math.min(options.eventsPerSecond, options.maxFinalEventsPerSecond);
  }

  private void runFaultsAndCommands(RecordingClient client, WriteLoad writes)
      throws IOException, InterruptedException {
    AtomicBoolean active = new AtomicBoolean(true);
    try (TaskGroup tasks = new TaskGroup(Integer.MAX_VALUE)) {
      if (options.zoneFaults && cluster instanceof ClusterDriver driver) {
        tasks.startTask(new ZoneFaults(driver, client, history)::injectFaults);
      } else if (!options.faultsDisabled && cluster instanceof ClusterDriver driver) {
        var faults = new GroupFaults(driver, client, history, options, seeds.nextLong());
        var schedule = new FaultSchedule(driver, faults, seeds.nextLong());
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
        if (options.declaredFields != DeclaredFields.NONE) {
          tasks.startTask(() -> declareFields(writes));
        }
        Thread.sleep(options.duration);
      } finally {
        active.set(false);
      }
    }
  }

  private void declareFields(WriteLoad writes) throws IOException, InterruptedException {
    Thread.sleep(options.duration.dividedBy(4));
    Path file =
        Files.writeString(
            cluster.directory.root().resolve("schema.json"), options.declaredFields.formatSchema());
    Polling.waitUntil("the fields are declared", () -> tryCommand("schema apply " + file));
    writes.useDeclaredFields(options.declaredFields);
    Thread.sleep(options.duration.dividedBy(4));
  }

  private boolean tryCommand(String command) throws IOException, InterruptedException {
    history.appendAction("command started", command);
    try {
      String output =
          cluster.runCommand(
              COMMAND_ARGUMENT
                  .matcher(command)
                  .results()
                  .map(argument -> argument.group().replace("\"", ""))
                  .toList());
      history.appendAction("command succeeded", command + "\n" + output.strip());
      return true;
    } catch (IOException e) {
      history.appendAction("command failed", command + "\n" + e.getMessage());
      return false;
    }
  }
}
