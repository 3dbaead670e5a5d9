package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks top-N reports whose search takes several rounds on shards with many rows. */
class RetainedGroupsTest {
  private static final long ADVERTISER = 1;
  private static final int SEALED_EVENT_COUNT = 600;
  private static final int OPEN_EVENT_COUNT = 6_000;
  private static final long OPEN_DAY_MS =
      ServingCluster.FIRST_DAY_MS + ServingCluster.SEALED_DAY_COUNT * ServingCluster.DAY_MS;

  /** Without cubes, every scan reads all of the open day's rows. */
  private final ServingCluster cluster =
      new ServingCluster(
          1, 2, ServingCluster.SETTINGS.with("store_rollup_min_rows", "1000000"), 1_024);

  @ParameterizedTest
  @CsvSource({
    "publisher,false,1000",
    "publisher,true,1000",
    "placement,true,1",
    "creative,true,-1000"
  })
  void eachShardScansItsRowsOnce(String key, boolean isFiltered, int costBound) {
    loadEvents(60, costBound);

    JsonNode answer = cluster.checkRequest("central-1", createRequest(key, isFiltered));

    assertThat(ServingCluster.countServingRows(answer)).isPositive();
    assertThat(answer.requiredAt("/stats/raw_rows_scanned").asLong()).isEqualTo(OPEN_EVENT_COUNT);
    cluster.simulation.runFor(ServingCluster.ROUND_MS);
    assertThat(cluster.listRunningNodes())
        .allMatch(name -> cluster.getNode(name).queries().getEngine().getReservedBytes() == 0);
  }

  @Test
  void shardWithTooManyGroupsScansAgain() {
    loadEvents(2_000, 1_000);

    JsonNode answer = cluster.checkRequest("central-1", createRequest("publisher", true));

    assertThat(answer.requiredAt("/stats/raw_rows_scanned").asLong())
        .isGreaterThan(OPEN_EVENT_COUNT);
  }

  /** Equally frequent values make the first guess fail. A negative bound allows both signs. */
  private void loadEvents(int valueCount, int costBound) {
    RandomGenerator random = new SplittableRandom(1);
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < SEALED_EVENT_COUNT + OPEN_EVENT_COUNT; index++) {
      int value = random.nextInt(valueCount);
      events.add(
          Event.builder(
                  "event-" + index,
                  (index < SEALED_EVENT_COUNT ? ServingCluster.FIRST_DAY_MS : OPEN_DAY_MS) + index,
                  EventType.IMPRESSION,
                  ADVERTISER)
              .setCampaign(value % 2)
              .setCreative(value)
              .setPublisher("publisher-" + value)
              .setPlacement("placement-" + value)
              .setDevice(index % 5 == 0 ? "tv" : "phone")
              .setCostMicros(random.nextInt(Math.min(0, costBound), Math.abs(costBound)))
              .build());
    }
    cluster.foldEvents(events);
    cluster.sealDays();
    cluster.waitForTables();
  }

  private static ObjectNode createRequest(String key, boolean isFiltered) {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("advertiser", ADVERTISER)
            .put("from", ServingCluster.FIRST_DAY_MS)
            .put("to", OPEN_DAY_MS + ServingCluster.DAY_MS)
            .put("limit", 3);
    request.putArray("group_by").add(key);
    request.putArray("order_by").addObject().put("field", "cost_micros").put("direction", "desc");
    if (isFiltered) {
      request
          .putArray("filters")
          .addObject()
          .put("dimension", "device")
          .put("op", "in")
          .putArray("values")
          .add("phone");
    }
    return request;
  }
}
