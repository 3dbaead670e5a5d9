package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.TopologyRules;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;

/**
 * Replaces a dead machine with an empty one of the same name.
 *
 * @param replacement its generation is higher than that of the dead machine
 */
public record ReplaceNode(NodeSpec replacement) implements TopologyChange {
  @Override
  public Step planStep(ClusterObservation observation) {
    Topology topology = observation.topology();
    String nodeName = replacement.name();
    NodeSpec current = topology.findNode(nodeName);
    if (current == null) {
      throw ChangeChecks.createNotFound(topology, "node", nodeName);
    } else if (current.equals(replacement)) {
      return observation.isReady(nodeName)
          ? finishReplacement(observation)
          : new Step.Wait(
              "Waiting for %s to %s"
                  .formatted(nodeName, observation.isReachable(nodeName) ? "catch up" : "start"));
    } else if (current.generation() >= replacement.generation()) {
      throw TopologyRules.createConflict(
          "Another change has replaced node=%s with %s".formatted(nodeName, current));
    } else if (observation.isReachable(nodeName)) {
      throw TopologyRules.createConflict(
          "node=%s is running; stop it before replacing it".formatted(nodeName));
    }
    TopologyBuilder builder = new TopologyBuilder(topology).putNode(replacement);
    String description =
        "Replacing %s with generation %d".formatted(nodeName, replacement.generation());
    if (current.role() == NodeRole.SITE) {
      SiteGroup group = topology.getGroupOfNode(nodeName);
      // A batch may be on this node and one peer only, so two empty disks could lose it unreported.
      Step wait =
          Step.Wait.createUnlessAll(
              group.getPeers(nodeName),
              observation::isReachable,
              "answer, since %s may share batches with one peer only. If its disk is gone too, start it with an empty data_dir, or declare the group lost"
                  .formatted(nodeName));
      if (wait != null) {
        return wait;
      }
      if (group.getPeers(nodeName).stream().filter(observation::isTrusted).count() == 1) {
        // One trusted peer suffices, but it lacks the batches that only the other two disks shared.
        return new LossAssessment(observation, group.name())
            .planDiskLoss(
                "Two of the group's three disks were lost",
                loss ->
                    new Step.Publish(
                        builder.addDataLoss(loss).build(),
                        description
                            + "; only one peer has a trusted disk, so answers will report %s as lost"
                                .formatted(loss.describeBatches())));
      }
    }
    return new Step.Publish(builder.build(), description);
  }

  private Step finishReplacement(ClusterObservation observation) {
    var done = new Step.Done("%s has caught up".formatted(replacement.name()));
    return replacement.role() == NodeRole.SITE
        ? BackupWait.deferUntilLostDisksCovered(
            observation, observation.topology().getGroupOfNode(replacement.name()).name(), done)
        : done;
  }
}
