package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.GroupState;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;

/** Stops a group's writes, waits until its whole log is released, and removes it and its nodes. */
public record RetireGroup(String groupName) implements TopologyChange {
  @Override
  public Step planStep(ClusterObservation observation) {
    Topology topology = observation.topology();
    SiteGroup group = topology.findGroup(groupName);
    if (group == null) {
      return new Step.Done(
          "Group %s is retired"
              .formatted(ChangeChecks.getRetiredGroup(topology, groupName).name()));
    }
    return switch (group.state()) {
      case PROVISIONING, JOINING -> removeGroup(topology, group, Coverage.EMPTY);
      case ACTIVE ->
          new Step.Publish(
              new TopologyBuilder(topology).putGroup(group.withState(GroupState.DRAINING)).build(),
              "Stopping writes on group " + groupName);
      case DRAINING -> awaitRelease(observation, group);
    };
  }

  private Step awaitRelease(ClusterObservation observation, SiteGroup group) {
    // Once two nodes have this version, the third learns it from any confirmation that it needs.
    if (!observation.hasQuorum(group)) {
      return new Step.Wait("Waiting for two caught-up nodes of group " + groupName);
    }
    Coverage released = observation.uniteInventories(group, ClusterObservation.SiteNode::released);
    long unreleasedCount =
        observation
            .uniteInventories(group, ClusterObservation.SiteNode::stored)
            .difference(released)
            .difference(observation.topology().getLostCoverage())
            .getBatchCount();
    return unreleasedCount > 0
        ? new Step.Wait(
            "Waiting for the release of %d batches of group %s"
                .formatted(unreleasedCount, groupName))
        : removeGroup(observation.topology(), group, released);
  }

  private static Step removeGroup(Topology topology, SiteGroup group, Coverage coverage) {
    return new Step.Publish(
        new TopologyBuilder(topology).retireGroup(group, coverage).build(),
        "Removing group %s and its nodes %s".formatted(group.name(), group.nodes()));
  }
}
