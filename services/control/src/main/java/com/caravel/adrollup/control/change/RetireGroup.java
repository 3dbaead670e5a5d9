package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.GroupState;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Stops a group's writes, waits until its whole log is released, and removes it and its nodes.
 *
 * @param destroyedNode a node whose disk will never run again, and that need not record the change
 */
public record RetireGroup(String groupName, @Nullable String destroyedNode)
    implements TopologyChange {
  public RetireGroup(String groupName) {
    this(groupName, null);
  }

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
      case RECOVERING -> new RecoverGroup(groupName).planStep(observation);
    };
  }

  private Step awaitRelease(ClusterObservation observation, SiteGroup group) {
    // A node that has not stored this version could later take writes with one emptied peer.
    Step wait =
        Step.Wait.createUnlessAll(
            group.nodes(),
            name -> observation.isReachable(name) || name.equals(destroyedNode),
            "record the retirement. If one machine is destroyed, name it with --destroyed");
    if (wait != null) {
      return wait;
    }
    if (!observation.hasQuorum(group)) {
      return new Step.Wait(
          "Waiting for two caught-up nodes with trusted disks in group " + groupName);
    }
    Coverage released = observation.unionInventories(group, ClusterObservation.SiteNode::released);
    long unreleasedCount =
        observation
            .unionInventories(group, ClusterObservation.SiteNode::stored)
            .difference(released)
            .difference(observation.topology().getLostCoverage())
            .getBatchCount();
    if (unreleasedCount > 0) {
      return new Step.Wait(
          "Waiting for the release of %d batches of group %s"
              .formatted(unreleasedCount, groupName));
    }
    Step backupWait =
        BackupWait.createUnlessCovered(
            observation, observation.topology().getFoldingShards(), released);
    return backupWait != null ? backupWait : removeGroup(observation.topology(), group, released);
  }

  private static Step removeGroup(Topology topology, SiteGroup group, Coverage coverage) {
    return new Step.Publish(
        new TopologyBuilder(topology).retireGroup(group, coverage).build(),
        "Removing group %s and its nodes %s".formatted(group.name(), group.nodes()));
  }
}
