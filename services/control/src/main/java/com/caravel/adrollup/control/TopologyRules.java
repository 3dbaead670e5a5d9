package com.caravel.adrollup.control;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.GroupState;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.RetiredGroup;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyFields;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The conditions that every published topology meets. */
public final class TopologyRules {
  private TopologyRules() {}

  /** Throws {@code invalid_topology} unless topology describes a cluster that can run. */
  public static void checkTopology(Topology topology) {
    TopologyFields.checkFeatureLevel(topology);
    checkUnique("node", topology.nodes().stream().map(NodeSpec::name));
    checkUnique("rpc_address", topology.nodes().stream().map(NodeSpec::rpcAddress));
    checkUnique("url", topology.nodes().stream().map(NodeSpec::url));
    checkUnique("shard", topology.shards().stream().map(Shard::id));
    checkUnique(
        "group",
        Stream.concat(
            topology.groups().stream()
                .filter(group -> group.state() != GroupState.RECOVERING)
                .map(SiteGroup::name),
            topology.retiredGroups().stream().map(RetiredGroup::name)));
    Set<String> unassignedNodes =
        topology.nodes().stream()
            .map(NodeSpec::name)
            .collect(Collectors.toCollection(TreeSet::new));
    topology
        .groups()
        .forEach(group -> checkMembers(topology, group.nodes(), NodeRole.SITE, unassignedNodes));
    topology
        .shards()
        .forEach(
            shard -> checkMembers(topology, shard.replicas(), NodeRole.CENTRAL, unassignedNodes));
    checkCondition(
        unassignedNodes.isEmpty(), "nodes=" + unassignedNodes + " belong to no group or shard");
    checkCondition(
        topology.groups().stream().anyMatch(SiteGroup::acceptsWrites),
        "no site group would accept writes");
    long coveredEnd = 0;
    for (HashRange range :
        topology.getActiveShards().stream()
            .map(Shard::range)
            .sorted(Comparator.comparingLong(HashRange::start))
            .toList()) {
      checkCondition(
          range.start() == coveredEnd,
          "the active shards have a gap or an overlap at hash=" + coveredEnd);
      coveredEnd = range.end();
    }
    checkCondition(coveredEnd == HashRange.SPACE_SIZE, "no active shard has hash=" + coveredEnd);
  }

  /**
   * Throws {@code invalid_topology} if successor has a shard in fewer zones than current has it, or
   * its parent. So a cluster can move into zones, but no change makes it depend on one again.
   */
  public static void checkZonesKept(Topology current, Topology successor) {
    for (Shard shard : successor.shards()) {
      Shard existing = current.findShard(shard.id());
      Shard previous = existing != null ? existing : current.findParent(shard);
      List<String> zones = successor.getZones(shard);
      if (previous != null) {
        checkCondition(
            zones.size() >= current.getZones(previous).size(),
            "shard=%d would have zones=%s, but shard=%d has %s. Name a new machine's zone as --host 'central:ZONE HOST'"
                .formatted(shard.id(), zones, previous.id(), current.getZones(previous)));
      }
    }
  }

  /** Returns the error for a change that contradicts another change or the cluster's state. */
  public static ServiceException createConflict(String detail) {
    return new ServiceException(ErrorCategory.CONFLICT, "topology_conflict", detail);
  }

  private static void checkMembers(
      Topology topology, List<String> nodeNames, NodeRole role, Set<String> unassignedNodes) {
    checkCondition(
        nodeNames.size() == Topology.REPLICATION_FACTOR,
        "nodes=%s must be exactly %d".formatted(nodeNames, Topology.REPLICATION_FACTOR));
    for (String nodeName : nodeNames) {
      checkCondition(
          unassignedNodes.remove(nodeName) && topology.getNode(nodeName).role() == role,
          "node=%s is unknown, assigned twice or does not have role=%s".formatted(nodeName, role));
    }
  }

  private static void checkUnique(String field, Stream<?> values) {
    Set<Object> seenValues = new HashSet<>();
    values.forEach(
        value -> checkCondition(seenValues.add(value), field + "=" + value + " is used twice"));
  }

  private static void checkCondition(boolean condition, String problem) {
    if (!condition) {
      throw ServiceException.invalidRequest("invalid_topology", "Invalid topology: " + problem);
    }
  }
}
