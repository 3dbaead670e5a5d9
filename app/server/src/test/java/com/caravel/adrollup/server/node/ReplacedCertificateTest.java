package com.caravel.adrollup.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.config.TlsContexts;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacedCertificateTest {
  private static final Endpoint<Empty, Empty> PING =
      new Endpoint<>("test.ping", Empty.class, Empty.class, Access.CURRENT_OR_RETIRED_SITE);

  @Test
  void replacedCertificateOnlyFetchesTheTopologyEvenWithTheCurrentGeneration(@TempDir Path root)
      throws Exception {
    try (TestCluster cluster = new TestCluster(root, "http")) {
      NodeEnvironment central =
          cluster.startNode("central-1", List.of()).getContext().getEnvironment();
      NodeEnvironment site = cluster.startNode("east-1", List.of()).getContext().getEnvironment();
      central.rpc().register(PING, (_, _) -> CompletableFuture.completedFuture(Empty.MESSAGE));
      TestCluster.waitUntil(() -> sendPing(site).equals("ok"));
      String serialNumber =
          TlsContexts.readCertificates(cluster.readConfig("east-1").nodeTls().certificateFile())[0]
              .getSerialNumber()
              .toString(16);
      Topology successor =
          cluster
              .getDirectory()
              .signTopology(
                  central
                      .topology()
                      .withSettings(
                          central.settings().with("replaced_certificates", serialNumber)));

      Futures.composeOn(central.loop(), () -> central.topologyStore().install(successor)).get();
      TestCluster.waitUntil(() -> sendPing(site).contains("is not in topology"));

      Topology later =
          cluster
              .getDirectory()
              .signTopology(successor.withSettings(successor.settings().with("max_lag", "20s")));
      Futures.composeOn(central.loop(), () -> central.topologyStore().install(later)).get();
      assertThat(sendPing(site)).contains("is not in topology");
      assertThat(site.topology().version()).isEqualTo(later.version());
    }
  }

  private static String sendPing(NodeEnvironment caller) throws Exception {
    return Futures.composeOn(
            caller.loop(),
            () -> caller.rpc().call("central-1", Lane.CONTROL, PING, Empty.MESSAGE, 30_000))
        .handle((_, failure) -> failure == null ? "ok" : failure.toString())
        .get();
  }
}
