package com.caravel.adrollup.server.setup;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.LatenessState;
import com.caravel.adrollup.model.settings.LineageState;
import com.caravel.adrollup.model.settings.ManagedSettings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import java.util.List;
import java.util.Map;

/**
 * Derives the topology of a drill: central nodes on which another cluster's backups are restored. A
 * drill has its own cluster id and keys, and none of the original's addresses, so neither cluster
 * can reach the other.
 */
public final class DrillLayout {
  private DrillLayout() {}

  /**
   * Returns the unsigned topology.
   *
   * @param hosts supply the addresses of the replicas of original's shards, in order
   */
  public static Topology createTopology(
      Topology original, String clusterId, List<NodeSpec> hosts, Map<String, String> settings) {
    ManagedSettings.checkAbsent(settings.keySet());
    List<String> replicas =
        original.shards().stream().flatMap(shard -> shard.replicas().stream()).toList();
    if (hosts.size() != replicas.size()
        || hosts.stream().anyMatch(host -> host.role() != NodeRole.CENTRAL)) {
      throw new IllegalArgumentException(
          "A drill of cluster_id=%s needs %d central hosts and no others, but the hosts are %s"
              .formatted(
                  original.clusterId(),
                  replicas.size(),
                  hosts.stream().map(NodeSpec::name).toList()));
    }
    TopologyBuilder builder = new TopologyBuilder(original);
    for (int index = 0; index < original.nodes().size(); index++) {
      NodeSpec node = original.nodes().get(index).withGeneration(1);
      // Answers still list the sites. Addresses must be unique, and nothing listens on port 0.
      String unusedAddress = "127.1." + index / 256 + "." + index % 256 + ":0";
      NodeSpec host =
          node.role() == NodeRole.CENTRAL ? hosts.get(replicas.indexOf(node.name())) : null;
      builder.putNode(
          host == null
              ? node.withAddresses(unusedAddress, "https://" + unusedAddress)
              : node.withAddresses(host.rpcAddress(), host.url()));
    }
    return builder
        .setClusterId(clusterId)
        .setVersion(original.version())
        .setSettings(
            LineageState.applyTransition(
                    LatenessState.recordChange(
                        original.settings(),
                        original.settings().withAll(settings),
                        System.currentTimeMillis()),
                    state -> state.startDrill(original.getStorageClusterId()))
                .with(CommonSettings.BACKUP_URL.key(), ""))
        .build();
  }
}
