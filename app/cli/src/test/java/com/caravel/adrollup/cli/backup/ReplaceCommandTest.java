package com.caravel.adrollup.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.topology.TopologyCommand;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.server.auth.AuthSettings;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.transport.system.Poller;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplaceCommandTest {
  private static final Poller POLLER = new Poller(Duration.ofSeconds(60), Duration.ofMillis(50));

  @Test
  void nodeReturnsToItsFormerCertificate(@TempDir Path root, @TempDir Path certificates)
      throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(root, List.of("east"), Settings.DEFAULTS)) {
      for (String suffix : List.of(".crt", ".key")) {
        Files.copy(
            root.resolve("config/central-3/node" + suffix),
            certificates.resolve("central-3" + suffix));
      }
      Set<BigInteger> firstSerialNumbers = replaceNode(cluster, "--skip-vote=false");
      assertThat(firstSerialNumbers).hasSize(1);

      assertThat(replaceNode(cluster, "--certificates=" + certificates))
          .hasSize(1)
          .doesNotContainAnyElementsOf(firstSerialNumbers);
    }
  }

  /** Replaces central-3, and returns replaced_certificates. */
  private static Set<BigInteger> replaceNode(EmbeddedCluster cluster, String option)
      throws Exception {
    NodeSpec previous = cluster.directory.readTopology().getNode("central-3");
    cluster.stopNodes(List.of(previous));
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<Integer> exitCode =
          executor.submit(
              () ->
                  cluster.executeCommand(
                      new TopologyCommand(), "replace", "central-3", "--timeout=60s", option));
      POLLER.waitUntil(
          "the replacement is configured",
          () ->
              NodeConfig.read(cluster.directory.getNodeConfigFile("central-3")).generation()
                  > previous.generation());
      cluster.startNode(cluster.directory.readTopology().getNode("central-3"));
      assertThat(exitCode.get()).isZero();
    }
    return cluster.directory.readTopology().settings().get(AuthSettings.REPLACED_CERTIFICATES);
  }
}
