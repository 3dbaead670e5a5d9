package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import java.util.List;
import java.util.Map;

/** Records the zones in which central nodes already run. It moves no data. */
public record SetZones(Map<String, String> zonesByNode) implements TopologyChange {
  @Override
  public Step planStep(ClusterObservation observation) {
    Topology topology = observation.topology();
    TopologyBuilder builder = new TopologyBuilder(topology);
    zonesByNode.forEach(
        (nodeName, zone) -> {
          NodeSpec node = topology.findNode(nodeName);
          if (node == null) {
            throw ChangeChecks.createNotFound(topology, "node", nodeName);
          }
          builder.putNode(node.withZone(zone));
        });
    Topology successor = builder.build();
    if (!successor.nodes().equals(topology.nodes())) {
      return new Step.Publish(successor, "Setting the zones of " + zonesByNode.keySet());
    }
    List<Integer> shardIds =
        topology.shards().stream()
            .filter(shard -> topology.getZones(shard).size() < Topology.REPLICATION_FACTOR)
            .map(Shard::id)
            .toList();
    return new Step.Done(
        shardIds.isEmpty()
            ? "Every shard has its replicas in three zones"
            : "The zones are set. The replicas of shards %s are not yet in three zones"
                .formatted(shardIds));
  }
}
