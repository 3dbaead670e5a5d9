package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.testing.history.record.DeclaredFields;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.HistoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Records the writes of a further client machine, for loads that one machine cannot send. The main
 * run imports them, and repeats those that were not acknowledged.
 */
final class WriterRun {
  static final int MAX_WRITER = 127;

  private static final int BLOCK_IDS_PER_WRITER = 1 << 24;
  private static final Duration SCHEMA_POLL_INTERVAL = Duration.ofSeconds(1);

  private WriterRun() {}

  static void recordWrites(RunOptions options, TargetCluster cluster, HistoryFile history)
      throws IOException, InterruptedException {
    ClusterFile clusterFile = cluster.readClusterFile();
    List<ClusterFile.Node> siteNodes = clusterFile.getNodes(NodeRole.SITE);
    long firstWriteId = options.writer * HistoryEntry.Write.IDS_PER_WRITER;
    try (var client = new RecordingClient(clusterFile, history, firstWriteId)) {
      cluster.waitUntilReady(siteNodes, client);
      var writes =
          new WriteLoad(client, siteNodes, options.writer * BLOCK_IDS_PER_WRITER, options.seed);
      if (options.hasClosedDays()) {
        writes.loadClosedDays(
            ClosedDays.createAt(System.currentTimeMillis()), 0, options.backfillShare);
      }
      options.sleepUntilStart();
      history.appendAction("load started", "writer " + options.writer);
      long endNanos = System.nanoTime() + options.duration.toNanos();
      BooleanSupplier isActive = () -> System.nanoTime() - endNanos < 0;
      try (TaskGroup schemaPolls = new TaskGroup(1)) {
        schemaPolls.repeatTask(
            SCHEMA_POLL_INTERVAL,
            () -> isActive.getAsBoolean() && writes.getDeclaredFields() != options.declaredFields,
            () -> useFieldsIfActive(client, siteNodes.getFirst(), writes, options.declaredFields));
        writes.sendBlocks(() -> options.eventsPerSecond, isActive);
      }
      history.appendAction("load ended", "writer " + options.writer);
    }
  }

  /** Waits until writerHistory exists, and appends its writes and their results to history. */
  static void importWrites(Path writerHistory, HistoryFile history)
      throws IOException, InterruptedException {
    Polling.waitUntil(writerHistory + " exists", () -> Files.exists(writerHistory));
    history.appendWrites(writerHistory);
    history.appendAction("imported writes", writerHistory.toString());
  }

  private static void useFieldsIfActive(
      RecordingClient client, ClusterFile.Node siteNode, WriteLoad writes, DeclaredFields fields)
      throws InterruptedException {
    List<String> states =
        client.fetchSchema(siteNode).parseBody().path("declarations").findValuesAsText("state");
    if (!states.isEmpty() && states.stream().allMatch("active"::equals)) {
      writes.useDeclaredFields(fields);
    }
  }
}
