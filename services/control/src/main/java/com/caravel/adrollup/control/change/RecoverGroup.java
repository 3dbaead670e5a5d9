package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.RetiredLog;
import com.caravel.adrollup.control.TopologyRules;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.topology.DataLoss;
import com.caravel.adrollup.model.topology.GroupState;
import com.caravel.adrollup.model.topology.RetiredGroup;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Counts the batches that the running nodes of a retired or lost group still store. The group
 * returns to the topology, without writes, until the shards hold them.
 */
public record RecoverGroup(String groupName) implements TopologyChange {
  @Override
  public Step planStep(ClusterObservation observation) {
    Topology topology = observation.topology();
    SiteGroup group = topology.findGroup(groupName);
    if (group != null && group.state() != GroupState.RECOVERING) {
      return new Step.Done(
          "Group %s is not retired, so its log is mirrored already".formatted(groupName));
    }
    RetiredGroup retired = ChangeChecks.getRetiredGroup(topology, groupName);
    if (retired.nodes().isEmpty()) {
      throw TopologyRules.createConflict(
          "group=%s was removed at feature_level=1, which keeps no record of its nodes"
              .formatted(groupName));
    }
    LossAssessment assessment = new LossAssessment(observation, groupName);
    Step wait = assessment.awaitReplicas();
    if (wait != null) {
      return wait;
    }
    return group == null
        ? startRecovery(assessment, retired)
        : finishRecovery(assessment, group, retired);
  }

  /** Returns the successor of topology in which retired is recovering. */
  public static Topology addRecoveringGroup(Topology topology, RetiredGroup retired) {
    TopologyBuilder builder = new TopologyBuilder(topology).putGroup(retired.toRecoveringGroup());
    retired.nodes().forEach(builder::putNode);
    return builder.build();
  }

  private Step startRecovery(LossAssessment assessment, RetiredGroup retired) {
    Topology topology = assessment.observation().topology();
    RetiredLog log = assessment.observation().getRetiredLog(groupName);
    // After a restore, the shards can lack a part of the final coverage too.
    Coverage missing =
        RetiredLog.selectRecoverable(topology, log.stored())
            .difference(retired.coverage().intersection(assessment.getHeldByAllShards()));
    if (!missing.isEmpty()) {
      return new Step.Publish(
          addRecoveringGroup(topology, retired),
          "Recovering %d batches of group %s".formatted(missing.getBatchCount(), groupName));
    } else if (!log.uncounted().isEmpty()) {
      return new Step.Wait(
          "Waiting for the start of a node that stores %d uncounted batches of group %s. If their disks are gone, declare the range lost"
              .formatted(log.uncounted().getBatchCount(), groupName));
    }
    return log.runningNodes().isEmpty()
        ? new Step.Wait(
            "Waiting for one of the nodes %s to start".formatted(retired.getNodeNames()))
        : new Step.Done(
            "Every batch of group %s on the nodes %s is counted"
                .formatted(groupName, log.runningNodes()));
  }

  private Step finishRecovery(LossAssessment assessment, SiteGroup group, RetiredGroup retired) {
    ClusterObservation observation = assessment.observation();
    Topology topology = observation.topology();
    Step wait =
        Step.Wait.createUnlessAll(
            observation.getRetiredLog(groupName).runningNodes(),
            observation::isReachable,
            "answer at their former addresses");
    if (wait != null) {
      return wait;
    }
    Coverage stored =
        RetiredLog.selectRecoverable(
            topology, observation.unionInventories(group, ClusterObservation.SiteNode::stored));
    TopologyBuilder builder = new TopologyBuilder(topology);
    DataLoss loss = findGroupLoss(topology);
    if (loss != null && !loss.ranges().intersection(stored).isEmpty()) {
      // Replicas do not ask for a batch that is declared lost.
      return new Step.Publish(
          builder
              .removeDataLoss(loss)
              .addDataLoss(loss.withRanges(loss.ranges().difference(stored)))
              .build(),
          "Withdrawing the loss of the batches " + loss.ranges().intersection(stored));
    }
    wait = assessment.awaitDurable(topology.getFoldingShards(), stored);
    if (wait == null) {
      wait = BackupWait.createUnlessCovered(observation, topology.getFoldingShards(), stored);
    }
    if (wait != null) {
      return wait;
    }
    RetiredLog log = observation.getRetiredLog(groupName);
    Coverage recovered = stored.difference(retired.coverage());
    if (topology.settings().get(RetentionSettings.RAW_FLOOR) != RetentionSettings.NO_FLOOR
        && !log.scanned().containsAll(recovered)) {
      return new Step.Wait(
          "Comparing the event times of group %s with the raw floor".formatted(groupName));
    }
    Coverage expired = log.expired().intersection(recovered);
    Coverage coverage = retired.coverage().union(stored);
    String description = "Removing group %s again".formatted(groupName);
    if (loss != null
        && loss.ranges().isEmpty()
        && observation.hasQuorum(group)
        && coverage.containsAll(
            observation.unionInventories(group, ClusterObservation.SiteNode::released))) {
      builder.removeDataLoss(loss);
      description += ", and withdrawing its loss, because every acknowledged batch is recovered";
    }
    if (!expired.isEmpty()) {
      DataLoss expiryLoss = createExpiryLoss(observation, retired, expired);
      builder.addDataLoss(expiryLoss);
      description += ". Answers will list a loss: " + expiryLoss.reason();
    }
    return new Step.Publish(builder.retireGroup(group, coverage).build(), description);
  }

  /** The loss has no ranges, because replicas must still fold the batches' later events. */
  private DataLoss createExpiryLoss(
      ClusterObservation observation, RetiredGroup retired, Coverage expired) {
    Topology topology = observation.topology();
    DataLoss groupLoss = findGroupLoss(topology);
    String floorKey = RetentionSettings.RAW_FLOOR.key();
    return new DataLoss(
        retired.site(),
        groupName,
        Coverage.EMPTY,
        false,
        groupLoss == null ? null : groupLoss.watermarkMs(),
        observation.wallTimeMs(),
        "%d recovered batches have events before %s=%s, which are not counted"
            .formatted(
                expired.getBatchCount(), floorKey, topology.settings().asMap().get(floorKey)),
        null);
  }

  private @Nullable DataLoss findGroupLoss(Topology topology) {
    return topology.dataLosses().stream()
        .filter(loss -> loss.wholeGroup() && loss.group().equals(groupName))
        .findFirst()
        .orElse(null);
  }
}
