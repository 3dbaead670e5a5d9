package com.caravel.adrollup.cli.schema;

import static com.caravel.adrollup.cli.schema.SchemaCluster.DECLARATIONS;
import static com.caravel.adrollup.cli.schema.SchemaCluster.formatEvent;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.backup.BackupRepository;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.server.backup.NodeRestore;
import com.caravel.adrollup.server.config.NodeConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Declared fields through a backup, a takeover and a split. */
class SchemaRecoveryTest {
  private static final String SUMS =
      "'group_by': ['deal_id'], 'metrics': ['events', 'viewables', 'fee_micros']";
  private static final String EVENTS =
      IntStream.range(0, 40)
          .mapToObj(
              index ->
                  formatEvent(
                      "e" + index,
                      "viewable",
                      "'deal_id': 'd%d', 'line_item': 7, 'fee_micros': 3".formatted(index % 2)))
          .collect(Collectors.joining());
  private static final String ROWS = "d0,20,20,60 d1,20,20,60";

  @TempDir private Path root;

  @Test
  void takeoverKeepsFieldsThatWereDeclaredBeforeAndAfterTheBackup(@TempDir Path storage)
      throws Exception {
    try (SchemaCluster cluster =
        new SchemaCluster(root, new Settings(Map.of("backup_url", storage.toString())))) {
      cluster.applySchema(0, DECLARATIONS, "");
      assertThat(cluster.sendEvents("east-1", EVENTS)).isEqualTo("ok");
      assertThat(cluster.fetchRows(SUMS)).isEqualTo(ROWS);
      cluster.runCommand(0, "backup create");
      cluster.applySchema(0, "{'dimensions': {'exchange': {'type': 'string'}}}", "");
      assertThat(
              cluster.sendEvents(
                  "west-1", formatEvent("late", "click", "'exchange': 'x', 'deal_id': 'd2'")))
          .isEqualTo("ok");

      cluster.nodes.stopNodes(cluster.listNodes("central"));
      for (NodeSpec node : cluster.listNodes("central")) {
        Files.move(root.resolve("data", node.name()), root.resolve("lost-" + node.name()));
      }
      cluster.runCommand(0, "backup take-over --yes");
      NodeRestore.restoreNode(
          NodeConfig.read(cluster.nodes.directory.getNodeConfigFile("central-1")),
          BackupRepository.open(storage.toString()),
          null);
      cluster.nodes.startNodes(cluster.listNodes("central"));
      assertThat(cluster.sendEvents("west-2", EVENTS)).isEqualTo("ok");

      assertThat(cluster.fetchRows(SUMS)).isEqualTo(ROWS + " d2,1,0,0");
      assertThat(cluster.fetchRows("'group_by': ['exchange', 'line_item'], 'metrics': ['events']"))
          .isEqualTo(",7,40 x,0,1");
      assertThat(cluster.postRequest("/v1/raw/conflicts", "'limit': 9").get("conflicts")).isEmpty();
      cluster.runCommand(0, "reconcile --full");
    }
  }

  @Test
  void splitKeepsDeclaredFieldsOfRawRowsAndOfLongTermRollups() throws Exception {
    try (SchemaCluster cluster = new SchemaCluster(root, Settings.DEFAULTS)) {
      cluster.applySchema(0, DECLARATIONS, "");
      String earlierEvents = EVENTS.replace("2026-01-20", "2026-01-19");
      assertThat(cluster.sendEvents("east-1", EVENTS + earlierEvents)).isEqualTo("ok");
      assertThat(cluster.fetchRows(SUMS)).isEqualTo(ROWS);
      cluster.runCommand(0, "statement create --from 2026-01-19 --to 2026-01-20");
      cluster.runCommand(0, "retention expire --raw-before 2026-01-20 --yes");

      cluster.listNodes("central").forEach(cluster.nodes::expectHalt);
      cluster.nodes.startSplit();
      cluster.runCommand(0, "topology split-shard 0");
      assertThat(cluster.sendEvents("west-1", EVENTS)).isEqualTo("ok");

      assertThat(cluster.nodes.directory.readTopology().getActiveShards()).hasSize(2);
      assertThat(
              SchemaCluster.formatRows(
                  cluster.postRequest("/v1/query", "'from': '2026-01-19', " + SUMS).get("rows")))
          .isEqualTo("d0,40,40,120 d1,40,40,120");
      assertThat(cluster.fetchRows(SUMS)).isEqualTo(ROWS);
      cluster.runCommand(0, "reconcile --full");
    }
  }
}
