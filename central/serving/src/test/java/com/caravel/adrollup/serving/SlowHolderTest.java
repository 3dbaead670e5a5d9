package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.serving.placement.TablePlacement;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.simulation.TaskCosts;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the hedges of scans on holders that answer their probes. All times are simulated. */
class SlowHolderTest {
  private static final long LARGE = 1;
  private static final long SMALL = 2;
  private static final int SLOW_TASK_MS = 2_000;
  private static final TaskCosts SLOW_WORKERS = new TaskCosts(0, SLOW_TASK_MS, 0, 0);
  private static final long END_MS = ServingCluster.FIRST_DAY_MS + ServingCluster.DAY_MS;

  private final ServingCluster cluster = new ServingCluster(1, 3, ServingCluster.SETTINGS);

  @BeforeEach
  void buildTables() {
    cluster.foldEvents(
        IntStream.range(0, 400)
            .mapToObj(
                index ->
                    Event.builder(
                            "event-" + index,
                            ServingCluster.FIRST_DAY_MS + index,
                            EventType.IMPRESSION,
                            index % 10 == 0 ? SMALL : LARGE)
                        .setPublisher("publisher-" + index % 41)
                        .setCostMicros(index)
                        .build())
            .toList());
    cluster.sealDays();
    cluster.waitForTables();
  }

  @ParameterizedTest
  @ValueSource(longs = {SMALL, LARGE})
  void dashboardDoesNotWaitForASlowHolder(long advertiser) {
    List<String> bucketHolders =
        new TablePlacement(cluster.getTopology(), Set.of())
            .listHolders(TableSlot.ofBucket(TableSlot.findBucket(SMALL)));
    String coordinator =
        cluster.listRunningNodes().stream()
            .filter(name -> !bucketHolders.contains(name))
            .findFirst()
            .orElseThrow();
    ObjectNode request = createRequest(advertiser);
    JsonNode expectedRows = cluster.checkRequest(coordinator, request).get("rows");

    for (String nodeName : cluster.listRunningNodes()) {
      if (!nodeName.equals(coordinator)) {
        cluster.simulation.getMachine(nodeName).setCosts(SLOW_WORKERS);
        ObjectNode answer = cluster.executeRequest(coordinator, request);
        cluster.simulation.getMachine(nodeName).setCosts(TaskCosts.NONE);
        cluster.simulation.runFor(4 * SLOW_TASK_MS);

        assertThat((Object) answer.get("rows")).isEqualTo(expectedRows);
        assertThat(ServingCluster.countServingRows(answer)).isPositive();
        assertThat(answer.requiredAt("/stats/elapsed_ms").asLong()).isLessThan(SLOW_TASK_MS / 4);
      }
    }
    assertThat(countHedges(coordinator)).isPositive();
  }

  @Test
  void hedgesStayWithinTheBudgetWhenEveryNodeIsSlow() {
    int reportCount = 100;
    cluster
        .listRunningNodes()
        .forEach(name -> cluster.simulation.getMachine(name).setCosts(new TaskCosts(0, 200, 0, 0)));

    for (int index = 0; index < reportCount; index++) {
      var _ = cluster.executeRequest("central-1", createRequest(SMALL));
    }

    // A report's four calls earn 0.4 hedges, and a node starts with 32.
    assertThat(countHedges("central-1")).isBetween(1L, 32L + reportCount * 4 / 10);
  }

  private long countHedges(String nodeName) {
    return cluster.simulation.await(cluster.getNode(nodeName).queries().fetchStatus()).hedgeCount();
  }

  private static ObjectNode createRequest(long advertiser) {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("advertiser", advertiser)
            .put("from", ServingCluster.FIRST_DAY_MS)
            .put("to", END_MS)
            .put("limit", 5);
    request.putArray("group_by").add("publisher");
    request.putArray("order_by").addObject().put("field", "cost_micros").put("direction", "desc");
    return request;
  }
}
