package com.caravel.adrollup.serving;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.result.ReportStats;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks the latency of reports in three distant zones. All times are simulated. */
class ZoneRoutingTest {
  private static final List<String> ZONES = List.of("x", "y", "z");
  private static final long ROUND_TRIP_MS = 40;
  private static final long LARGE = 1;
  private static final int ADVERTISER_COUNT = 12;
  private static final Topology TOPOLOGY =
      Topology.create(
          "test",
          List.of("east"),
          4,
          ServingCluster.SETTINGS,
          (name, role) ->
              new NodeSpec(name, role, 1, name + ":1", "http://" + name)
                  .withZone(
                      role == NodeRole.CENTRAL
                          ? ZONES.get(Integer.parseInt(name.replaceAll("\\D", "")) % ZONES.size())
                          : ""));

  private final ServingCluster cluster = new ServingCluster(1, TOPOLOGY, 1 << 20);

  @BeforeEach
  void buildTables() {
    // A quarter of the events is on a day without tables.
    cluster.foldEvents(
        IntStream.range(0, 1_600)
            .mapToObj(
                index ->
                    Event.builder(
                            "event-" + index,
                            ServingCluster.FIRST_DAY_MS
                                + (index % 4 == 0
                                    ? ServingCluster.SEALED_DAY_COUNT * ServingCluster.DAY_MS
                                    : 0)
                                + index,
                            EventType.IMPRESSION,
                            index % 5 == 0 ? LARGE + 1 + index % (ADVERTISER_COUNT - 1) : LARGE)
                        .setCampaign(index % 7)
                        .setPublisher("publisher-" + index % 41)
                        .setCostMicros(index)
                        .build())
            .toList());
    cluster.sealDays();
    cluster.waitForTables();
  }

  @Test
  void dashboardsStayInTheirZoneUnlessTheyReadPartitions() {
    measureSlowestMs(ZONES, "campaign");
    long partitionBaseMs = measureSlowestMs(ZONES, "publisher");
    separateZones();

    for (String zone : ZONES) {
      assertThat(listCalledZones(zone, "campaign")).containsExactly(zone);
    }
    assertThat(measureSlowestMs(ZONES, "publisher"))
        .isLessThanOrEqualTo(partitionBaseMs + 2 * ROUND_TRIP_MS);
    assertThat(listCalledZones("x", "publisher")).hasSizeGreaterThan(1);
  }

  @Test
  void reportsReadTablesWhileAZoneIsPaused() {
    separateZones();
    measureSlowestMs(ZONES, "publisher");
    TOPOLOGY.getCentralNodes().stream()
        .filter(node -> node.zone().equals("x"))
        .forEach(node -> cluster.simulation.getMachine(node.name()).setPaused(true));

    assertThat(measureSlowestMs(List.of("y", "z"), "publisher")).isLessThan(2_000);
    cluster.simulation.runFor(10_000);
    assertThat(measureSlowestMs(List.of("y", "z"), "publisher")).isLessThan(5 * ROUND_TRIP_MS);
  }

  private void separateZones() {
    for (NodeSpec source : TOPOLOGY.getCentralNodes()) {
      for (NodeSpec target : TOPOLOGY.getCentralNodes()) {
        if (!source.zone().equals(target.zone())) {
          cluster
              .simulation
              .getNetwork()
              .addLatencyMs(source.name(), target.name(), ROUND_TRIP_MS / 2);
        }
      }
    }
  }

  /** Returns the zones whose nodes read shards or tables for the reports of {@code zone}. */
  private Set<String> listCalledZones(String zone, String key) {
    Set<String> calledZones = new HashSet<>();
    cluster
        .simulation
        .getNetwork()
        .setListener(
            (receiverName, request, _) -> {
              String text = ISO_8859_1.decode(request.duplicate()).toString();
              if (Stream.of("query.call", "serving.scan", "serving.look_up")
                  .anyMatch(text::contains)) {
                calledZones.add(TOPOLOGY.getNode(receiverName).zone());
              }
            });
    measureSlowestMs(List.of(zone), key);
    cluster.simulation.getNetwork().setListener((_, _, _) -> {});
    return calledZones;
  }

  /** Returns the longest duration of a report of each advertiser on each node of {@code zones}. */
  private long measureSlowestMs(List<String> zones, String key) {
    long slowestMs = 0;
    for (NodeSpec node : TOPOLOGY.getCentralNodes()) {
      for (long advertiser = LARGE;
          advertiser <= ADVERTISER_COUNT && zones.contains(node.zone());
          advertiser++) {
        ObjectNode request =
            Json.MAPPER
                .createObjectNode()
                .put("advertiser", advertiser)
                .put("from", ServingCluster.FIRST_DAY_MS)
                .put("to", ServingCluster.FIRST_DAY_MS + 4 * ServingCluster.DAY_MS)
                .put("limit", 5);
        request.putArray("group_by").add(key);
        request
            .putArray("order_by")
            .addObject()
            .put("field", "cost_micros")
            .put("direction", "desc");
        ReportStats stats = cluster.runReport(node.name(), request).stats();
        assertThat(stats.servingRowsScanned()).isPositive();
        slowestMs = Math.max(slowestMs, stats.elapsedMs());
      }
    }
    return slowestMs;
  }
}
