package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks that placements which never repeat cost only the reports that read them. */
class UniqueValuesTest {
  private static final int EVENT_COUNT = 140_000;

  @Test
  void tableOmitsPlacementsAndAnswersAllOtherReports() {
    ServingCluster cluster =
        new ServingCluster(1, 1, ServingCluster.SETTINGS.with("serving_partition_rows", "1000000"));
    cluster.foldEvents(
        IntStream.range(0, EVENT_COUNT)
            .mapToObj(
                index ->
                    Event.builder(
                            "event-" + index,
                            ServingCluster.FIRST_DAY_MS + index,
                            EventType.IMPRESSION,
                            1)
                        .setPublisher("publisher-" + index % 11)
                        .setPlacement("page-" + index)
                        .setCostMicros(index)
                        .build())
            .toList());
    cluster.sealDays();
    cluster.waitForTables();

    assertThat(cluster.sumStatuses(ServingStatus::tableBytes)).isBetween(1L, EVENT_COUNT / 10L);
    assertThat(countServingRows(cluster, "placement")).isZero();
    assertThat(countServingRows(cluster, "publisher")).isPositive();
    assertThat(cluster.sumStatuses(status -> status.routing().restartCount())).isZero();
  }

  private static long countServingRows(ServingCluster cluster, String key) {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("advertiser", 1)
            .put("limit", 5)
            .put("from", ServingCluster.FIRST_DAY_MS)
            .put("to", ServingCluster.FIRST_DAY_MS + ServingCluster.DAY_MS);
    request.putArray("group_by").add(key);
    return ServingCluster.countServingRows(cluster.checkRequest("central-1", request));
  }
}
