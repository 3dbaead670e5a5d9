package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.reconcile.ReconcileSettings;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedAuditTest {
  private static final int EVENT_COUNT = 12;
  private static final long START_MS = System.currentTimeMillis() - 86_400_000;

  @Test
  void auditsEveryEventOnSeveralShardsWhileOneNodeIsDown(@TempDir Path root) throws Exception {
    Map<String, String> settings = Map.of(ReconcileSettings.AUDIT_NODES.key(), "6");
    try (BillingCluster cluster = new BillingCluster(root, settings, 2)) {
      for (int index = 0; index < EVENT_COUNT; index++) {
        cluster.sendEvents(
            List.of(BillingCluster.createEvent(index, START_MS + index * 1_000_000L, 10)));
      }
      cluster.waitUntilFolded("central-1");
      assertThat(cluster.reconcile(false).get("differences")).isEmpty();

      cluster.nodes.stopNode("central-2");
      JsonNode run = cluster.runReconciliation(true);
      assertThat(run.get("errors").valueStream().map(JsonNode::asText))
          .isNotEmpty()
          .allMatch(error -> error.startsWith("replica=central-2 is not fully checked"));
      assertThat(run.get("differences")).isEmpty();
      assertThat(run.get("log_event_count").asInt()).isEqualTo(EVENT_COUNT);
    }
  }
}
