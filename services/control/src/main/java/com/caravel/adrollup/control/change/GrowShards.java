package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.TopologyRules;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Splits the widest shards until there are shardCount. The children of many shards copy at the same
 * time, but queries move one shard at a time, so that every serving table keeps a copy.
 *
 * @param machines the addresses and zones that new nodes may have; their names do not matter. One
 *     that a node of the topology has is used once a split has removed that node.
 * @param maxSplitCount the limit on the splits in progress
 */
public record GrowShards(int shardCount, List<NodeSpec> machines, int maxSplitCount)
    implements TopologyChange {
  @Override
  public Step planStep(ClusterObservation observation) {
    Topology topology = observation.topology();
    List<Shard> parents = listParents(topology);
    int remainingCount = countRemainingSplits(topology);
    if (remainingCount < 0 || maxSplitCount < 1) {
      throw ServiceException.invalidRequest(
          "invalid_topology",
          "Expected at least %d shards and one split at a time, but got %d and %d"
              .formatted(shardCount - remainingCount, shardCount, maxSplitCount));
    } else if (remainingCount == 0 && parents.isEmpty()) {
      return new Step.Done("The cluster has %d shards".formatted(shardCount));
    }
    Topology successor = startSplits(topology, maxSplitCount);
    if (successor != null || parents.isEmpty()) {
      checkMachinesSuffice(topology);
    }
    if (successor != null) {
      List<Shard> started =
          listParents(successor).stream().filter(shard -> !parents.contains(shard)).toList();
      return new Step.Publish(successor, "Adding the children of shards " + listIds(started));
    }
    List<Shard> retiring =
        parents.stream().filter(shard -> shard.state() == ShardState.RETIRING).toList();
    List<Step> steps =
        (retiring.isEmpty() ? parents : retiring)
            .stream()
                .map(parent -> new SplitShard(parent.id(), List.of()).planStep(observation))
                .toList();
    return steps.stream()
        .filter(Step.Publish.class::isInstance)
        .findFirst()
        .orElse(steps.getFirst());
  }

  /** Returns the number of splits that have yet to begin. */
  public int countRemainingSplits(Topology topology) {
    return shardCount - (topology.shards().size() - listParents(topology).size());
  }

  /** Throws unless all splits can be made, if each waits for those before it to free machines. */
  private void checkMachinesSuffice(Topology initial) {
    Topology topology = finishSplits(initial);
    while (countRemainingSplits(topology) > 0) {
      Topology successor = startSplits(topology, Integer.MAX_VALUE);
      if (successor == null) {
        Shard next = listWidestLeaves(topology).getFirst();
        throw TopologyRules.createConflict(
            "The hosts suffice for %d shards, not %d. The next split would need the machines %s by zone, but %s would be free"
                .formatted(
                    topology.shards().size(),
                    shardCount,
                    countByZone(listRequiredZones(topology, next).stream()),
                    countByZone(listFreeMachines(topology).stream().map(NodeSpec::zone))));
      }
      topology = finishSplits(successor);
    }
  }

  /** Returns the successor with all splits that can begin now, or null if there is none. */
  private @Nullable Topology startSplits(Topology topology, int splitLimit) {
    int maxCount =
        Math.min(countRemainingSplits(topology), splitLimit - listParents(topology).size());
    List<NodeSpec> freeMachines = listFreeMachines(topology);
    Topology successor = null;
    for (Shard shard : listWidestLeaves(topology).stream().limit(Math.max(0, maxCount)).toList()) {
      Topology current = successor == null ? topology : successor;
      List<NodeSpec> nodes = takeMachines(current, shard, freeMachines, topology);
      if (topology.findParent(shard) != null || nodes == null) {
        break;
      }
      successor =
          new SplitShard(shard.id(), nodes)
              .createChildren(current, shard)
              .setVersion(topology.version() + 1)
              .build();
    }
    return successor;
  }

  /** Removes from freeMachines two for each replica of parent, in its zone; or returns null. */
  private static @Nullable List<NodeSpec> takeMachines(
      Topology current, Shard parent, List<NodeSpec> freeMachines, Topology published) {
    int firstNumber = NodeNumbers.findNextNumber(current, Topology.CENTRAL_SITE);
    List<NodeSpec> nodes = new ArrayList<>();
    for (String zone : listRequiredZones(current, parent)) {
      NodeSpec machine =
          freeMachines.stream().filter(free -> free.zone().equals(zone)).findFirst().orElse(null);
      if (machine == null) {
        return null;
      }
      freeMachines.remove(machine);
      nodes.add(
          new NodeSpec(
              Topology.CENTRAL_SITE + "-" + (firstNumber + nodes.size()),
              NodeRole.CENTRAL,
              published.getNextGeneration(),
              machine.rpcAddress(),
              machine.url(),
              zone));
    }
    return nodes;
  }

  /** Returns the zones of the six nodes that a split of parent adds. */
  public static List<String> listRequiredZones(Topology topology, Shard parent) {
    return Stream.concat(parent.replicas().stream(), parent.replicas().stream())
        .map(name -> topology.getNode(name).zone())
        .toList();
  }

  private List<NodeSpec> listFreeMachines(Topology topology) {
    Set<String> usedAddresses =
        topology.nodes().stream()
            .flatMap(node -> Stream.of(node.rpcAddress(), node.url()))
            .collect(Collectors.toSet());
    return machines.stream()
        .filter(machine -> !usedAddresses.contains(machine.rpcAddress()))
        .filter(machine -> !usedAddresses.contains(machine.url()))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Returns the shards without children that are over half as wide as any such, widest first. */
  private static List<Shard> listWidestLeaves(Topology topology) {
    List<Shard> leaves =
        topology.shards().stream()
            .filter(shard -> topology.getChildren(shard).isEmpty())
            .sorted(Comparator.comparingLong(shard -> -getWidth(shard)))
            .toList();
    long childWidth = Math.ceilDiv(getWidth(leaves.getFirst()), 2);
    return leaves.stream().filter(shard -> getWidth(shard) > childWidth).toList();
  }

  private static Topology finishSplits(Topology topology) {
    TopologyBuilder builder = new TopologyBuilder(topology);
    topology.shards().forEach(shard -> builder.putShard(shard.withState(ShardState.ACTIVE)));
    listParents(topology).forEach(builder::removeShard);
    return builder.build();
  }

  private static List<Shard> listParents(Topology topology) {
    return topology.shards().stream()
        .filter(shard -> !topology.getChildren(shard).isEmpty())
        .toList();
  }

  private static long getWidth(Shard shard) {
    return shard.range().end() - shard.range().start();
  }

  private static List<Integer> listIds(List<Shard> shards) {
    return shards.stream().map(Shard::id).toList();
  }

  private static Map<String, Long> countByZone(Stream<String> zones) {
    return zones.collect(
        Collectors.groupingBy(
            zone -> zone.isEmpty() ? "no zone" : zone, TreeMap::new, Collectors.counting()));
  }
}
