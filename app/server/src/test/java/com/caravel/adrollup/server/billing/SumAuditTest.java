package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.reconcile.ReconcileSettings;
import com.caravel.adrollup.store.ShardStore;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs that are not full, on two shards. */
class SumAuditTest {
  private static BillingCluster cluster;
  private static int eventCount;

  @BeforeAll
  static void startCluster(@TempDir Path root) throws Exception {
    cluster = new BillingCluster(root, Map.of(ReconcileSettings.AUDIT_INTERVAL.key(), "1h"), 2);
    sendEvents(createEvents(10, 0));
    cluster.reconcile(false);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void auditsRepeatsAndCorrectionsWithoutSendingThemAgain() throws Exception {
    long startBytes = getSentBytes();
    List<Event> events = createEvents(20_000, 0);
    sendEvents(events);
    for (String replica : listReplicas(0)) {
      cluster.callStore(replica, ShardStore::flush);
    }
    sendEvents(events.subList(0, 100));
    sendEvents(List.of(events.getLast().toBuilder().setRevision(1).setCostMicros(7).build()));
    // The site has sent each batch to two peers and one mirror.
    long batchBytes = (getSentBytes() - startBytes) / 3;
    startBytes = getSentBytes();

    JsonNode run = cluster.reconcile(false);

    assertThat(run.get("differences")).isEmpty();
    assertThat(run.get("log_event_count").asLong()).isEqualTo(20_101);
    assertThat(getSentBytes() - startBytes).isLessThan(batchBytes / 2);
  }

  /** If all three replicas lack the rows, only the site's log shows it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void billsTheRowsThatSomeReplicasOfAShardSkipped(int faultyCount) throws Exception {
    Coverage coverage = cluster.getStore("central-1").getCoverage();
    StreamId stream = coverage.getStreams().iterator().next();
    Coverage skipped =
        Coverage.of(stream, coverage.getEndOffset(stream), coverage.getEndOffset(stream) + 1);
    for (String replica : listReplicas(1).subList(0, faultyCount)) {
      cluster.callStore(replica, store -> store.fold(List.of(), skipped, Map.of()));
    }
    sendEvents(createEvents(40, /* day= */ faultyCount));

    HttpResponse<String> response =
        cluster.requestStatement(
            Map.of("from", "2026-03-0" + (1 + faultyCount), "to", "2026-03-0" + (2 + faultyCount)));

    assertThat(
            Json.MAPPER
                .readTree(response.body())
                .path("rows")
                .valueStream()
                .mapToLong(row -> row.get("clicks").asLong())
                .sum())
        .as("%s", response.body())
        .isEqualTo(40);
    for (String replica : listReplicas(1)) {
      assertThat(
              cluster.getStore(replica).getStatus().eventCount()
                  + cluster.getStore(listReplicas(0).getFirst()).getStatus().eventCount())
          .isEqualTo(eventCount);
    }
    // The repairs have changed the replicas' sums, which the next test must not find.
    sendEvents(createEvents(1, 0));
    assertThat(cluster.reconcile(false).get("differences")).isEmpty();
  }

  private static List<Event> createEvents(int count, int day) {
    eventCount += count;
    return IntStream.range(eventCount - count, eventCount)
        .mapToObj(
            index ->
                BillingCluster.createEvent(
                        index, BillingCluster.MARCH_MS + Duration.ofDays(day).toMillis() + index, 0)
                    .toBuilder()
                    .setPlacement(
                        UUID.nameUUIDFromBytes(
                                Integer.toString(index).getBytes(StandardCharsets.UTF_8))
                            .toString())
                    .build())
        .toList();
  }

  private static void sendEvents(List<Event> events) throws Exception {
    cluster.sendEvents(events);
    for (int shardIndex = 0; shardIndex < 2; shardIndex++) {
      for (String replica : listReplicas(shardIndex)) {
        cluster.waitUntilFolded(replica);
      }
    }
  }

  private static List<String> listReplicas(int shardIndex) {
    return getTopology().getActiveShards().get(shardIndex).replicas();
  }

  private static long getSentBytes() {
    return getTopology().nodes().stream()
        .filter(node -> node.role() == NodeRole.SITE)
        .mapToLong(
            node -> cluster.nodes.getContext(node.name()).getEnvironment().rpc().getSentBytes())
        .sum();
  }

  private static Topology getTopology() {
    return cluster.nodes.getContext("central-1").getEnvironment().topology();
  }
}
