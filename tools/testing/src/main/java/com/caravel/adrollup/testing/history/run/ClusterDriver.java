package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.HistoryFile;
import com.caravel.adrollup.testing.history.record.Response;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Controls the processes, links and directories of a local cluster. Thread-safe. */
final class ClusterDriver extends TargetCluster {
  private static final String LOG_EXTENSION = ".log";
  private static final String CONFLICT_MESSAGE = "Two bodies have one identity";

  private final LocalCluster cluster;

  ClusterDriver(Path dataDirectory) throws IOException {
    super(dataDirectory);
    cluster = new LocalCluster(dataDirectory);
  }

  @Override
  ClusterFile readClusterFile() throws IOException {
    return cluster.readClusterFile();
  }

  @Override
  void startCluster(RunOptions options) throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(List.of("local", "up", "--detach"));
    for (String setting : listSettings(options)) {
      arguments.addAll(List.of("--set", setting));
    }
    arguments.addAll(options.clusterArguments);
    if (options.hasClosedDays()) {
      Files.createDirectories(getObjectDirectory());
    }
    runCommand(arguments);
    for (String site : listSites()) {
      // A cut outlasts an interrupted run.
      setLinkCut(site, false);
    }
  }

  @Override
  void stopCluster() throws IOException, InterruptedException {
    runCommand(List.of("local", "down"));
  }

  @Override
  void beginIsolation(List<ClusterFile.Node> running, RecordingClient client)
      throws IOException, InterruptedException {
    sendSignal("STOP", listCentralNodesExcept(running));
  }

  @Override
  boolean endIsolation(List<ClusterFile.Node> running, RecordingClient client)
      throws IOException, InterruptedException {
    sendSignal("CONT", listCentralNodesExcept(running));
    return true;
  }

  void startNodes(List<ClusterFile.Node> nodes) throws IOException {
    for (ClusterFile.Node node : nodes) {
      if (containsNode(node)) {
        cluster.startNodes(List.of(node.name()));
      }
    }
  }

  static void deleteData(ClusterFile.Node node) throws IOException, InterruptedException {
    runProgram("find", node.dataDir(), "-mindepth", "1", "-delete");
  }

  /** Sends SIGKILL, and returns once the processes have ended. */
  void killNodes(List<ClusterFile.Node> nodes) throws IOException, InterruptedException {
    sendSignal("KILL", nodes);
    for (ClusterFile.Node node : nodes) {
      Polling.waitUntil(node.name() + " ends", () -> findProcess(node).isEmpty());
    }
  }

  /** Signals each of nodes that is in the cluster. Fails if one has ended by itself. */
  void sendSignal(String signal, List<ClusterFile.Node> nodes)
      throws IOException, InterruptedException {
    for (ClusterFile.Node node : nodes) {
      Optional<ProcessHandle> process = findProcess(node);
      if (process.isPresent()) {
        runProgram("sh", "-c", "kill -s " + signal + " " + process.get().pid());
      } else if (containsNode(node)) {
        throw new IOException(node.name() + " has ended by itself; see its log");
      }
    }
  }

  void setLinkCut(String site, boolean cut) throws IOException {
    cluster.getLinks().updateConditions(site, conditions -> conditions.withCut(cut));
  }

  /** Returns nodeName's log, without conflicts, the JVM's output and incomplete lines. */
  List<HistoryEntry.LogMessage> readLog(String nodeName) throws IOException {
    List<HistoryEntry.LogMessage> messages = new ArrayList<>();
    byte[] log = Files.readAllBytes(getLogDirectory().resolve(nodeName + LOG_EXTENSION));
    for (String line : new String(log, StandardCharsets.UTF_8).lines().toList()) {
      if (line.contains(CONFLICT_MESSAGE)) {
        continue;
      }
      JsonNode fields = Response.parseJson(line);
      if (fields.has("message")) {
        messages.add(
            new HistoryEntry.LogMessage(
                Instant.parse(fields.required("time").asText()).toEpochMilli(),
                nodeName,
                fields.required("message").asText()));
      }
    }
    return messages;
  }

  /** Records the logs of all central nodes, including those that a split has removed. */
  void recordLogs(HistoryFile history) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(getLogDirectory(), "central-*" + LOG_EXTENSION)) {
      for (Path file : files) {
        for (HistoryEntry message :
            readLog(file.getFileName().toString().replace(LOG_EXTENSION, ""))) {
          history.appendEntry(message);
        }
      }
    }
  }

  HistoryEntry.BackupVerification verifyBackups() throws InterruptedException {
    try {
      return new HistoryEntry.BackupVerification(
          true, runAdrollup(List.of("backup", "verify", getObjectDirectory().toString())));
    } catch (IOException e) {
      return new HistoryEntry.BackupVerification(false, e.toString());
    }
  }

  /** Returns the directory of the archive and the backups. */
  private Path getObjectDirectory() {
    return directory.root().resolve("objects");
  }

  private Path getLogDirectory() {
    return directory.root().resolve("logs");
  }

  private List<String> listSettings(RunOptions options) {
    String maxLag = "max_lag=" + options.maxLag.toMillis() + "ms";
    // A check has too few events to reach the default striped_query_cost.
    if (!options.hasClosedDays()) {
      return List.of(maxLag, "striped_query_cost=0ms");
    }
    return List.of(
        maxLag,
        "striped_query_cost=5ms",
        "serving_min_day_rows=1",
        "serving_partition_rows=5000",
        "serving_span_days=2",
        "store_flush_interval=" + ClosedDays.FLUSH_INTERVAL.toMillis() + "ms",
        "store_scrub_interval=5s",
        "reconcile_interval=15s",
        "archive_url=" + getObjectDirectory(),
        "archive_after=" + ClosedDays.ARCHIVE_AFTER.toDays() + "d",
        "archive_cubes_after=" + ClosedDays.ARCHIVE_CUBES_AFTER.toDays() + "d",
        "archive_deletion_delay=30s",
        "backup_url=" + getObjectDirectory(),
        "backup_interval=15s",
        "backup_retained_count=2");
  }

  private Optional<ProcessHandle> findProcess(ClusterFile.Node node) throws IOException {
    return cluster.getProcess(node.name()).findRunning();
  }
}
