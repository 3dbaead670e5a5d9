package com.caravel.adrollup.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.billing.BillingCluster;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadYourWritesTest {
  @Test
  void queryWithALogPositionIncludesItsEvents(@TempDir Path root) throws Exception {
    try (BillingCluster cluster = new BillingCluster(root, Map.of("watermark_wait", "1s"))) {
      List<String> positions = new ArrayList<>();
      for (int index = 1; index <= 3; index++) {
        positions.add(saveEvent(cluster, "east-" + index, index));
      }
      String position = String.join(",", positions);
      assertThat(
              cluster
                  .fetchJson("central-1", "/v1/query", createQuery(position))
                  .at("/rows/0/clicks")
                  .asInt())
          .isEqualTo(3);
      assertThat(
              cluster
                  .fetchJson(
                      "central-2", "/v1/raw/events", createQuery(saveEvent(cluster, "east-1", 4)))
                  .get("events"))
          .hasSize(4);

      saveEvent(cluster, "east-2", 5);
      String everything =
          cluster.fetchJson("central-1", "/v1/watermark", null).get("min_watermark").asText();
      assertThat(
              cluster
                  .fetchJson("central-3", "/v1/query", createQuery(everything))
                  .at("/rows/0/clicks")
                  .asInt())
          .isEqualTo(5);

      assertThat(getQueryOutcome(cluster, position + "0")).isEqualTo("503 watermark_not_reached");
      assertThat(getQueryOutcome(cluster, position + ",x")).isEqualTo("400 invalid_query");
    }
  }

  private static Map<String, Object> createQuery(String position) {
    return Map.of(
        "advertiser",
        TestCluster.ADVERTISER,
        "from",
        "2026-03-01",
        "to",
        "2026-04-01",
        "min_watermark",
        position);
  }

  private static String saveEvent(BillingCluster cluster, String nodeName, int index)
      throws Exception {
    Map<String, Object> event =
        Map.of(
            "event_id",
            "event-" + index,
            "type",
            "click",
            "event_time",
            BillingCluster.MARCH_MS,
            "advertiser",
            TestCluster.ADVERTISER,
            "campaign",
            1);
    HttpResponse<String> response =
        cluster.sendRequest(nodeName, Scope.BACKFILL, "/v1/events", event);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.MAPPER.readTree(response.body()).get("min_watermark").asText();
  }

  private static String getQueryOutcome(BillingCluster cluster, String position) throws Exception {
    return TestCluster.getOutcome(
        cluster.sendRequest("central-1", Scope.ADMIN, "/v1/query", createQuery(position)));
  }
}
