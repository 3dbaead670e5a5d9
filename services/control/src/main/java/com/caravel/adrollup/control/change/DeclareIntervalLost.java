package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;

/**
 * Keeps a group that has lost two or three disks, and trusts its present ones. Every later answer
 * reports that events which the group acknowledged since its watermark may be lost.
 */
public record DeclareIntervalLost(String groupName, String reason) implements TopologyChange {
  @Override
  public Step planStep(ClusterObservation observation) {
    Topology topology = observation.topology();
    SiteGroup group = topology.findGroup(groupName);
    if (group == null) {
      throw ChangeChecks.createNotFound(topology, "group", groupName);
    } else if (group.nodes().stream().filter(observation::isTrusted).count() >= 2) {
      return BackupWait.deferUntilLostDisksCovered(
          observation,
          groupName,
          new Step.Done("Group %s has at least two trusted disks".formatted(groupName)));
    }
    // Once all have caught up, the observation has recorded their disks as the new disk set.
    Step wait =
        Step.Wait.createUnlessAll(
            group.nodes(),
            observation::isReady,
            "start and catch up. Replace a machine that is dead");
    if (wait != null) {
      return wait;
    }
    return new LossAssessment(observation, groupName)
        .planDiskLoss(
            reason,
            loss ->
                new Step.Publish(
                    new TopologyBuilder(topology).addDataLoss(loss).build(),
                    "Declaring %s of group %s lost".formatted(loss.describeBatches(), groupName)));
  }
}
