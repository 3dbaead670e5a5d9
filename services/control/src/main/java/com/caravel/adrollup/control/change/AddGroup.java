package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.TopologyRules;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.topology.GroupState;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import java.util.List;

/**
 * Adds a group of three nodes to a site, which may be new.
 *
 * @param nodes may be empty once the group is in the topology
 */
public record AddGroup(String site, String groupName, List<NodeSpec> nodes)
    implements TopologyChange {
  @Override
  public Step planStep(ClusterObservation observation) {
    Topology topology = observation.topology();
    SiteGroup group = topology.findGroup(groupName);
    if (group == null) {
      if (topology.findRetiredGroup(groupName) != null) {
        throw TopologyRules.createConflict(
            "group=%s was retired, and its name cannot be reused".formatted(groupName));
      }
      SiteGroup newGroup =
          new SiteGroup(groupName, site, ChangeChecks.getNames(nodes), GroupState.PROVISIONING);
      return new Step.Publish(
          ChangeChecks.addNodes(topology, nodes, Topology.REPLICATION_FACTOR)
              .putGroup(newGroup)
              .build(),
          "Adding group %s to site %s".formatted(groupName, site));
    }
    if (!group.site().equals(site)) {
      throw TopologyRules.createConflict(
          "group=%s already belongs to site=%s".formatted(groupName, group.site()));
    }
    ChangeChecks.checkSameNodes(topology, group.nodes(), nodes, "group " + groupName);
    return switch (group.state()) {
      case PROVISIONING -> includeInWatermarks(observation, group);
      case JOINING -> enableWrites(observation, group);
      case ACTIVE -> new Step.Done("Group %s accepts writes".formatted(groupName));
      case DRAINING, RECOVERING ->
          throw TopologyRules.createConflict("Another change is retiring group=" + groupName);
    };
  }

  private Step includeInWatermarks(ClusterObservation observation, SiteGroup group) {
    Topology topology = observation.topology();
    Step wait = Step.Wait.createUnlessAll(group.nodes(), observation::isReady, "start");
    if (wait != null) {
      return wait;
    } else if (!topology.getActiveShards().stream()
        .allMatch(shard -> hasFirstWatermark(observation, shard))) {
      return new Step.Wait("Waiting for the first watermark of group " + groupName);
    }
    return new Step.Publish(
        new TopologyBuilder(topology).putGroup(group.withState(GroupState.JOINING)).build(),
        "Including group %s in the watermark of site %s".formatted(groupName, site));
  }

  /**
   * Returns whether each ready replica of shard has a watermark of the new group, or is already
   * over max_lag behind a peer's, as one with a slow clock is. Its answers are partial in either
   * state.
   */
  private boolean hasFirstWatermark(ClusterObservation observation, Shard shard) {
    Topology topology = observation.topology();
    long minWatermarkMs =
        observation.getWatermarkMs(shard, groupName)
            - topology.settings().getMillis(CommonSettings.MAX_LAG);
    return observation.getReplicas(shard).stream()
        .filter(ClusterObservation.ReplicaNode::ready)
        .map(ClusterObservation.ReplicaNode::watermarksMs)
        .filter(watermarksMs -> !watermarksMs.containsKey(groupName))
        .allMatch(
            watermarksMs ->
                topology.getReportedGroups().stream()
                    .anyMatch(
                        group -> watermarksMs.getOrDefault(group.name(), 0L) < minWatermarkMs));
  }

  /**
   * Waits until two nodes of an established group have this version. Each later checkpoint of that
   * group carries it, so no answer has a later watermark and yet omits the new group.
   */
  private Step enableWrites(ClusterObservation observation, SiteGroup group) {
    Topology topology = observation.topology();
    List<SiteGroup> established =
        topology.getReportedGroups().stream()
            .filter(other -> other.state() != GroupState.JOINING)
            .toList();
    List<SiteGroup> sameSite =
        established.stream().filter(other -> other.site().equals(site)).toList();
    List<SiteGroup> witnesses = sameSite.isEmpty() ? established : sameSite;
    if (witnesses.stream().noneMatch(observation::hasQuorum)) {
      return new Step.Wait(
          "Waiting for two caught-up nodes of one of the groups "
              + witnesses.stream().map(SiteGroup::name).toList());
    }
    return new Step.Publish(
        new TopologyBuilder(topology).putGroup(group.withState(GroupState.ACTIVE)).build(),
        "Enabling writes on group " + groupName);
  }
}
