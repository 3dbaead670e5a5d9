package com.caravel.adrollup.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.Main;
import com.caravel.adrollup.cli.topology.BackupRequests;
import com.caravel.adrollup.cli.topology.TakeOverCommand;
import com.caravel.adrollup.model.settings.LatenessState;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.node.Node;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import com.caravel.adrollup.server.setup.DrillLayout;
import com.caravel.adrollup.transport.StateFile;
import com.caravel.adrollup.transport.system.LocalDisk;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands that change max_lateness without the central nodes. */
class LatenessChangeTest {
  private static final Map<String, String> LOWERING = Map.of("max_lateness", "24h");

  @TempDir private Path root;
  @TempDir private Path storage;

  @Test
  void takeoverClosesNoPeriodEarly() throws Exception {
    Settings settings = new Settings(Map.of("backup_url", storage.toString()));
    try (EmbeddedCluster cluster = new EmbeddedCluster(root, List.of("east"), settings)) {
      BackupRequests.createBackup(cluster.directory, cluster.directory.readTopology().getShard(0));
      List<Node> centralNodes =
          cluster.nodes.stream()
              .filter(node -> node.getContext().getRole() == NodeRole.CENTRAL)
              .toList();
      centralNodes.forEach(Node::close);
      cluster.nodes.removeAll(centralNodes);

      assertThat(
              Main.createCommandLine(new TakeOverCommand())
                  .execute("--yes", "--set=max_lateness=24h", "--data-dir", root.toString()))
          .isZero();

      assertPreviousValueClosesPeriods(cluster.directory.readTopology());
    }
  }

  @Test
  void takeoverWithASlowClockReopensNoPeriod() throws Exception {
    Settings settings = new Settings(Map.of("backup_url", storage.toString()));
    try (EmbeddedCluster cluster = new EmbeddedCluster(root, List.of("east"), settings)) {
      BackupRequests.createBackup(cluster.directory, cluster.directory.readTopology().getShard(0));
      cluster.stopNodes(cluster.directory.readTopology().getCentralNodes());
      long stopTimeMs = System.currentTimeMillis();
      var command = new TakeOverCommand(Clock.offset(Clock.systemUTC(), Duration.ofHours(-6)));

      assertThat(cluster.executeCommand(command, "--yes", "--set=max_lateness=72h")).isZero();

      assertThat(
              LatenessState.read(cluster.directory.readTopology().settings())
                  .getAcceptedLatenessMs(stopTimeMs))
          .isEqualTo(Duration.ofDays(2).toMillis());
    }
  }

  @Test
  void drillAndStoppedClusterCloseNoPeriodEarly() throws Exception {
    EmbeddedCluster cluster = new EmbeddedCluster(root, List.of("east"), Settings.DEFAULTS);
    cluster.close();
    Topology original = cluster.directory.readTopology();

    assertPreviousValueClosesPeriods(
        DrillLayout.createTopology(original, "drill", original.getCentralNodes(), LOWERING));
    assertPreviousValueClosesPeriods(
        new ClusterInitializer(cluster.directory, null).updateSettings(LOWERING));
  }

  @ParameterizedTest
  @CsvSource({"6, 48", "1000, 72"})
  void raiseInAStoppedClusterKeepsABoundThatAdmitsCurrentEvents(long boundHours, long expectedHours)
      throws Exception {
    EmbeddedCluster cluster = new EmbeddedCluster(root, List.of("east"), Settings.DEFAULTS);
    cluster.close();
    long boundMs = System.currentTimeMillis() + Duration.ofHours(boundHours).toMillis();
    new StateFile<>("watermark-bound", 1, Long.class)
        .write(new LocalDisk(root.resolve("data", "east-2")), boundMs);

    Topology raised =
        new ClusterInitializer(cluster.directory).updateSettings(Map.of("max_lateness", "72h"));

    assertThat(LatenessState.read(raised.settings()).getAcceptedLatenessMs(boundMs))
        .isEqualTo(Duration.ofHours(expectedHours).toMillis());
  }

  private static void assertPreviousValueClosesPeriods(Topology topology) {
    assertThat(topology.settings().asMap()).containsAllEntriesOf(LOWERING);
    assertThat(LatenessState.read(topology.settings()).getMaxLatenessMs(System.currentTimeMillis()))
        .isEqualTo(Duration.ofDays(2).toMillis());
  }
}
