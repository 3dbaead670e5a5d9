package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.TopologyRules;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.GroupState;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;

/**
 * Removes a group that cannot be drained, so that watermarks advance without it. Whatever a
 * surviving node still stores is mirrored first, and the change ends once backups have it. Every
 * later answer reports the loss.
 */
public record DeclareGroupLost(String groupName, String reason) implements TopologyChange {
  @Override
  public Step planStep(ClusterObservation observation) {
    Topology topology = observation.topology();
    SiteGroup group = topology.findGroup(groupName);
    if (group == null) {
      // The wait follows the removal, so that watermarks advance even while backups fail.
      Step backupWait =
          BackupWait.createUnlessCovered(
              observation,
              topology.getActiveShards(),
              ChangeChecks.getRetiredGroup(topology, groupName).coverage());
      return backupWait != null
          ? backupWait
          : new Step.Done("Group %s is removed".formatted(groupName));
    } else if (group.state() == GroupState.RECOVERING) {
      return new RecoverGroup(groupName).planStep(observation);
    } else if (observation.hasQuorum(group)) {
      throw TopologyRules.createConflict(
          "group=%s has two caught-up nodes, so nothing is lost; retire it instead"
              .formatted(groupName));
    }
    LossAssessment assessment = new LossAssessment(observation, groupName);
    Step wait = assessment.awaitReplicas();
    if (wait != null) {
      return wait;
    }
    Coverage recoverable =
        assessment
            .getHeldByAllShards()
            .union(observation.unionInventories(group, ClusterObservation.SiteNode::stored))
            .difference(topology.getLostCoverage());
    wait = assessment.awaitDurable(topology.getActiveShards(), recoverable);
    if (wait != null) {
      return wait;
    }
    Coverage lost =
        assessment
            .getHeldByAnyShard()
            .union(observation.unionInventories(group, ClusterObservation.SiteNode::released))
            .difference(recoverable)
            .difference(topology.getLostCoverage());
    return new Step.Publish(
        new TopologyBuilder(topology)
            .retireGroup(group, recoverable)
            .addDataLoss(assessment.createLoss(group.site(), lost, true, reason))
            .build(),
        "Declaring group %s lost".formatted(groupName));
  }
}
