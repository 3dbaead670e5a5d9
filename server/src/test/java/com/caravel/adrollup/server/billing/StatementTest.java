package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatementTest {
  private static final String PATH = "/v1/statements";
  private static final Map<String, String> MARCH = Map.of("from", "2026-03-01", "to", "2026-04-01");

  @Test
  void billsEachMicroOnceAlongAChain(@TempDir Path root) throws Exception {
    try (BillingCluster cluster = new BillingCluster(root)) {
      Event first = BillingCluster.createEvent(0, BillingCluster.MARCH_MS, Long.MAX_VALUE);
      Event second = BillingCluster.createEvent(1, BillingCluster.MARCH_MS, 20);
      cluster.sendEvents(
          List.of(first, second, BillingCluster.createEvent(2, BillingCluster.MARCH_MS, 3)));
      assertThat(
              TestCluster.getOutcome(
                  cluster.sendRequest(
                      "central-1",
                      Scope.BILLING,
                      PATH,
                      Map.of("from", "2026-03-01", "to", "2100-01-01"))))
          .isEqualTo("503 not_closed");
      assertThat(
              TestCluster.getOutcome(cluster.sendRequest("central-1", Scope.BILLING, PATH, MARCH)))
          .isEqualTo("503 not_reconciled");
      JsonNode march = cluster.fetchJson("central-1", PATH, MARCH);
      String marchId = march.get("id").asText();
      assertThat(march.get("rows").findValuesAsText("cost_micros"))
          .containsExactly("9223372036854775810", "20");
      assertThat(cluster.fetchJson("central-2", PATH, MARCH)).isEqualTo(march);

      cluster.nodes.stopNode("central-1");
      long aprilMs = Instant.parse("2026-04-01T00:00:00Z").toEpochMilli();
      cluster.sendEvents(
          List.of(
              second.toBuilder().setRevision(1).setVoid(true).build(),
              second,
              BillingCluster.createEvent(4, aprilMs - 1, 500),
              BillingCluster.createEvent(6, aprilMs, 7)));
      assertThat(cluster.fetchJson("central-3", PATH + "/" + marchId, null)).isEqualTo(march);
      assertThat(fetchAdjustments(cluster, marchId)).containsExactly("500", "-20");

      JsonNode april =
          cluster.fetchJson(
              "central-3",
              PATH,
              Map.of("from", "2026-04-01", "to", "2026-05-01", "previous", marchId));
      assertThat(april.get("rows").findValuesAsText("cost_micros")).containsExactly("7");
      assertThat(april.get("adjustments").findValuesAsText("cost_micros"))
          .containsExactly("500", "-20");
      assertThat(fetchAdjustments(cluster, april.get("id").asText())).isEmpty();
      cluster.sendEvents(List.of(second.toBuilder().setRevision(2).setCostMicros(15).build()));
      assertThat(fetchAdjustments(cluster, april.get("id").asText())).containsExactly("15");

      assertThat(cluster.fetchJson("central-2", PATH, null).findValuesAsText("id"))
          .containsExactly(marchId, april.get("id").asText());
      for (String overlapOrGap : List.of("2026-03-31", "2026-04-01T05:30:00Z")) {
        assertThat(
                TestCluster.getOutcome(
                    cluster.sendRequest(
                        "central-2",
                        Scope.BILLING,
                        PATH,
                        Map.of("from", overlapOrGap, "to", "2026-05-01", "previous", marchId))))
            .isEqualTo("400 invalid_previous");
      }
      assertThat(
              TestCluster.getOutcome(
                  cluster.sendRequest(
                      "central-2", Scope.BILLING, PATH + "/" + "0".repeat(64), null)))
          .isEqualTo("404 statement_not_found");
    }
  }

  private static List<String> fetchAdjustments(BillingCluster cluster, String id) throws Exception {
    return cluster
        .fetchJson(
            "central-2",
            "%s/%s/adjustments?min_watermark=%d"
                .formatted(PATH, id, System.currentTimeMillis() + 1),
            null)
        .findValuesAsText("cost_micros");
  }
}
