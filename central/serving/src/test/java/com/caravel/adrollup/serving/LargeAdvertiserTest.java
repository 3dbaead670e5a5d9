package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Checks an advertiser that is large enough, on enough nodes, for 64 partitions and four day
 * groups.
 */
class LargeAdvertiserTest {
  private static final long RANGE_MS = ServingCluster.SEALED_DAY_COUNT * ServingCluster.DAY_MS;
  private static final int EVENT_COUNT = 1_200;

  @Test
  void spreadsTheSummaryAndRoutesEachCorrectionToItsTable() {
    ServingCluster cluster =
        new ServingCluster(1, 11, ServingCluster.SETTINGS.with("serving_partition_rows", "4"));
    List<Event> events =
        IntStream.range(0, EVENT_COUNT)
            .mapToObj(
                index ->
                    Event.builder(
                            "event-" + index,
                            ServingCluster.FIRST_DAY_MS + index * (RANGE_MS / EVENT_COUNT),
                            EventType.IMPRESSION,
                            1)
                        .setCampaign(index / 50)
                        .setPublisher("publisher-" + index % 101)
                        .setCostMicros(index)
                        .build())
            .toList();
    cluster.foldEvents(events);
    cluster.sealDays();
    cluster.waitForTables();
    cluster.foldEvents(
        events.stream()
            .filter(event -> event.campaign() % 3 == 0)
            .map(
                event ->
                    event.toBuilder()
                        .setRevision(1)
                        .setVoid(event.campaign() % 2 == 0)
                        .setPublisher("moved")
                        .setCostMicros(-1)
                        .build())
            .toList());

    Map<String, List<String>> holdersByFile = cluster.listHoldersByFile();
    assertThat(holdersByFile).hasSize(ServingCluster.SEALED_DAY_COUNT * (64 + 4));
    assertThat(
            holdersByFile.keySet().stream()
                .filter(path -> path.contains("summary"))
                .map(holdersByFile::get)
                .distinct())
        .hasSize(4);
    for (List<String> keys :
        List.of(
            List.of("campaign"),
            List.of("country", "day"),
            List.of("publisher"),
            List.of("campaign", "placement"))) {
      for (String metric : List.of("cost_micros", "cpm_micros")) {
        ObjectNode request =
            Json.MAPPER
                .createObjectNode()
                .put("advertiser", 1)
                .put("limit", 5)
                .put("row_count", metric.equals("cpm_micros"))
                .put("from", ServingCluster.FIRST_DAY_MS + 1)
                .put("to", ServingCluster.FIRST_DAY_MS + RANGE_MS - 1);
        keys.forEach(request.putArray("group_by")::add);
        request.putArray("order_by").addObject().put("field", metric);
        assertThat(ServingCluster.countServingRows(cluster.checkRequest("central-1", request)))
            .isPositive();
      }
    }
    assertThat(cluster.sumStatuses(status -> status.routing().restartCount())).isZero();
  }
}
