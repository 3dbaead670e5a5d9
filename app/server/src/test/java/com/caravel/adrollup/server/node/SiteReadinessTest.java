package com.caravel.adrollup.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteReadinessTest {
  private static final String NODE = "east-1";

  @Test
  void siteNodeIsNotReadyWhileItCanSaveNothing(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, "http")) {
      for (String nodeName : List.of(NODE, "east-2", "east-3")) {
        cluster.startNode(nodeName, Features.ALL);
      }
      awaitReadiness(cluster, "200", "ready");

      installSetting(cluster, "log_disk_reserve", "1000000GiB");
      awaitReadiness(cluster, "503 refusing_writes", "disk_full");
      assertThat(cluster.getContext(NODE).collectNotReadyReasons())
          .as("the readiness that --safe-to-stop reads")
          .isEmpty();
      installSetting(cluster, "log_disk_reserve", "0B");
      awaitReadiness(cluster, "200", "ready");

      cluster.stopNode("east-2");
      cluster.stopNode("east-3");
      awaitReadiness(cluster, "503 refusing_writes", "no_quorum");
      cluster.startNode("east-2", Features.ALL);
      awaitReadiness(cluster, "200", "ready");

      cluster.getContext(NODE).getComponent(SiteLog.class).append(ByteBuffer.allocate(1), 1).get();
      installSetting(cluster, "max_outage", "1s");
      awaitReadiness(cluster, "503 refusing_writes", "max_outage_exceeded");
    }
  }

  private static void installSetting(TestCluster cluster, String key, String value)
      throws Exception {
    NodeEnvironment environment = cluster.getContext(NODE).getEnvironment();
    Topology signed =
        cluster
            .getDirectory()
            .signTopology(
                environment.topology().withSettings(environment.settings().with(key, value)));
    Futures.await(
        Futures.composeOn(environment.loop(), () -> environment.topologyStore().install(signed)));
  }

  private static void awaitReadiness(
      TestCluster cluster, String expectedOutcome, String expectedText) throws Exception {
    TestCluster.waitUntil(
        () -> {
          HttpResponse<String> response =
              cluster.sendRequest(cluster.createRequest(NODE, "/readyz", null));
          return TestCluster.getOutcome(response).equals(expectedOutcome)
              && response.body().contains(expectedText);
        });
  }
}
