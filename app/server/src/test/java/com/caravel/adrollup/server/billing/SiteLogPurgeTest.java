package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteLogPurgeTest {
  private static final String EVENT_ID = "Zq7-purged-Xw3";
  private static final List<String> SITE_NODES = List.of("east-1", "east-2", "east-3");

  @Test
  void purgeRemovesTheAdvertisersEventsFromSiteLogs(@TempDir Path root) throws Exception {
    try (BillingCluster cluster = new BillingCluster(root, Map.of("store_flush_interval", "1s"))) {
      cluster.sendEvents(
          List.of(
              Event.builder(
                      EVENT_ID, BillingCluster.MARCH_MS, EventType.CLICK, TestCluster.ADVERTISER)
                  .build()));
      cluster.waitUntilFolded("central-1");
      assertThat(listFilesWithEvent(cluster)).isNotEmpty();
      Topology topology = cluster.nodes.getDirectory().readTopology();
      Topology purged =
          cluster
              .nodes
              .getDirectory()
              .signTopology(
                  topology.withSettings(
                      RetentionSettings.addId(
                          topology.settings(),
                          RetentionSettings.PURGED_ADVERTISERS,
                          TestCluster.ADVERTISER)));

      for (NodeSpec node : topology.nodes()) {
        NodeEnvironment environment = cluster.nodes.getContext(node.name()).getEnvironment();
        Futures.await(
            Futures.composeOn(
                environment.loop(), () -> environment.topologyStore().install(purged)));
      }
      cluster.waitUntilFolded("central-1");

      TestCluster.waitUntil(() -> listFilesWithEvent(cluster).isEmpty());
      SITE_NODES.forEach(cluster.nodes::stopNode);
      assertThat(listFilesWithEvent(cluster)).isEmpty();
    }
  }

  private static List<Path> listFilesWithEvent(BillingCluster cluster) throws IOException {
    List<Path> holders = new ArrayList<>();
    for (String node : SITE_NODES) {
      try (Stream<Path> files = Files.walk(Path.of(cluster.nodes.readConfig(node).dataDir()))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(EVENT_ID)) {
            holders.add(file);
          }
        }
      } catch (NoSuchFileException | UncheckedIOException _) {
        // The running node has renamed a file.
        return listFilesWithEvent(cluster);
      }
    }
    return holders;
  }
}
