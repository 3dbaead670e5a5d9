package com.caravel.adrollup.testing.simulation.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.settings.FeatureLevel;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.SimulationRun;
import com.caravel.adrollup.transport.Envelope;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A site node of release 0.1.0 rejects unknown endpoints and JSON properties. */
class SiteProtocolCompatibilityTest {
  private static final Set<String> INVENTORY_PROPERTIES =
      Set.of(
          "active",
          "retired_tag",
          "retired",
          "writer_stream",
          "awaited_peers",
          "wall_time_ms",
          "stored",
          "released",
          "unreleased_bytes",
          "outage_times",
          "last_release_ms",
          "extended_until_ms");

  /** The properties that release 0.1.0 reads, at any depth. They must never change. */
  private static final Map<String, Set<String>> PROPERTIES_BY_MESSAGE =
      Map.ofEntries(
          Map.entry("failure", Set.of("category", "code", "detail", "retry_after_ms")),
          Map.entry("log.inventory", Set.of("retired_tag")),
          Map.entry("log.inventory response", INVENTORY_PROPERTIES),
          Map.entry("log.catch_up", Set.of("retired_tag")),
          Map.entry("log.catch_up response", INVENTORY_PROPERTIES),
          Map.entry(
              "log.fetch",
              Set.of("stream", "start_offset", "end_offset", "max_bytes", "max_wait_ms")),
          Map.entry("log.fetch response", Set.of()),
          Map.entry("log.replicate", Set.of("stream", "epoch")),
          Map.entry("log.replicate response", Set.of("epoch")),
          Map.entry("log.release", Set.of("released", "topology_version")),
          Map.entry("log.report_backup", Set.of("url", "shard_id", "coverage")),
          Map.entry("topology.get", Set.of()),
          Map.entry(
              "topology.get response",
              Set.of(
                  "cluster_id",
                  "version",
                  "nodes",
                  "groups",
                  "shards",
                  "settings",
                  "data_losses",
                  "retired_groups",
                  "name",
                  "role",
                  "generation",
                  "rpc_address",
                  "url",
                  "site",
                  "state",
                  "id",
                  "range",
                  "start",
                  "end",
                  "replicas")));

  /** The properties whose values are maps with arbitrary keys. */
  private static final Set<String> MAP_PROPERTIES =
      Set.of("stored", "released", "retired", "coverage", "settings", "ranges");

  private record Delivery(ByteBuffer request, ByteBuffer message) {}

  @Test
  void sendsSiteNodesOnlyWhatRelease010ReadsAtLevel1() throws IOException {
    Topology topology =
        Simulation.createTopology(
            List.of("east"),
            1,
            Settings.DEFAULTS.with("log_disk_reserve", "0B").with(FeatureLevel.SETTING.key(), "1"));
    SimulationRun run = new SimulationRun(1, topology);
    Simulation simulation = run.getCluster().getSimulation();
    List<Delivery> deliveries = new ArrayList<>();
    simulation
        .getNetwork()
        .setListener(
            (receiverName, request, message) -> {
              if (topology.getNode(receiverName).role() == NodeRole.SITE) {
                deliveries.add(new Delivery(request.duplicate().rewind(), message.duplicate()));
              }
            });
    simulation.runFor(3_000);
    // The partition makes the third node fetch the batch from a peer.
    simulation.getNetwork().setPartitioned(List.of("east-3"), List.of("east-1", "east-2"), true);
    simulation.await(
        run.getIngestClient().sendNewBatch(run.getCluster().getNodes(NodeRole.SITE).getFirst()));
    simulation.runFor(15_000);
    simulation.getNetwork().unblockAll();
    simulation.runFor(30_000);

    Map<String, Set<String>> propertiesByMessage = new TreeMap<>();
    for (Delivery delivery : deliveries) {
      Envelope envelope = Envelope.decode(delivery.message());
      String name =
          envelope.subject().equals(Envelope.SUCCESS)
              ? Envelope.decode(delivery.request()).subject() + " response"
              : envelope.subject();
      collectProperties(
          Json.fromBytes(envelope.body(), JsonNode.class),
          propertiesByMessage.computeIfAbsent(name, _ -> new TreeSet<>()));
    }
    collectProperties(
        Json.MAPPER.valueToTree(topology),
        propertiesByMessage.computeIfAbsent("topology.get response", _ -> new TreeSet<>()));
    assertThat(propertiesByMessage)
        .containsKeys(
            "log.inventory",
            "log.catch_up response",
            "log.fetch response",
            "log.replicate response",
            "log.release");
    // Release 0.1.0 never sends these requests, so it never receives the responses.
    propertiesByMessage.remove("log.heartbeat response");
    propertiesByMessage.remove("log.get_central_time response");
    assertThat(PROPERTIES_BY_MESSAGE.keySet()).containsAll(propertiesByMessage.keySet());
    propertiesByMessage.forEach(
        (name, properties) ->
            assertThat(properties).as(name).isSubsetOf(PROPERTIES_BY_MESSAGE.get(name)));
  }

  private static void collectProperties(JsonNode value, Set<String> names) {
    if (value.isArray()) {
      value.forEach(element -> collectProperties(element, names));
    }
    for (Map.Entry<String, JsonNode> property : value.properties()) {
      names.add(property.getKey());
      if (!MAP_PROPERTIES.contains(property.getKey())) {
        collectProperties(property.getValue(), names);
      }
    }
  }
}
