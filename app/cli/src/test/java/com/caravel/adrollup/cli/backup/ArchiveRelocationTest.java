package com.caravel.adrollup.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.topology.TopologyCommand;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.archive.ArchiveSettings;
import com.caravel.adrollup.transport.system.Poller;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveRelocationTest {
  private static final Poller POLLER = new Poller(Duration.ofSeconds(60), Duration.ofMillis(50));

  @Test
  void urlChangesOnlyToAnIntactCopy(@TempDir Path root, @TempDir Path source, @TempDir Path target)
      throws Exception {
    Settings settings =
        new Settings(Map.of("archive_url", source.toString(), "store_flush_interval", "200ms"));
    try (EmbeddedCluster cluster = new EmbeddedCluster(root, List.of("east"), settings)) {
      cluster.appendClick("east-1", System.currentTimeMillis() - Duration.ofDays(40).toMillis());
      for (NodeSpec node : cluster.directory.readTopology().getCentralNodes()) {
        ShardStore store = cluster.getContext(node.name()).getComponent(Replica.class).getStore();
        POLLER.waitUntil("the day is archived", () -> !store.listArchivedDays().isEmpty());
      }

      assertThat(setArchiveUrl(cluster, "")).isEqualTo(1);
      assertThat(setArchiveUrl(cluster, target.toString())).isEqualTo(1);
      Path part =
          copyFiles(source, target).stream()
              .filter(path -> path.endsWith("0"))
              .findFirst()
              .orElseThrow();
      byte[] contents = Files.readAllBytes(target.resolve(part));
      Files.write(target.resolve(part), new byte[contents.length]);
      assertThat(setArchiveUrl(cluster, target.toString())).isEqualTo(1);
      assertThat(getArchiveUrl(cluster)).isEqualTo(source.toString());

      Files.write(target.resolve(part), contents);
      cluster.stopNodes(List.of(cluster.directory.readTopology().getNode("central-3")));
      assertThat(setArchiveUrl(cluster, target.toString())).isZero();
      assertThat(getArchiveUrl(cluster)).isEqualTo(target.toString());

      // A file that both locations lack is reported, but does not prevent the change.
      Files.delete(source.resolve(part));
      Files.delete(target.resolve(part));
      assertThat(setArchiveUrl(cluster, source.toString())).isEqualTo(1);
      assertThat(getArchiveUrl(cluster)).isEqualTo(source.toString());
    }
  }

  private static int setArchiveUrl(EmbeddedCluster cluster, String url) {
    return cluster.executeCommand(new TopologyCommand(), "set", "archive_url=" + url);
  }

  private static String getArchiveUrl(EmbeddedCluster cluster) {
    return cluster.directory.readTopology().settings().get(ArchiveSettings.URL);
  }

  /** Returns the relative paths of the copied files. */
  private static List<Path> copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      List<Path> files = paths.filter(Files::isRegularFile).map(source::relativize).toList();
      for (Path file : files) {
        Files.createDirectories(target.resolve(file).getParent());
        Files.copy(source.resolve(file), target.resolve(file));
      }
      return files;
    }
  }
}
