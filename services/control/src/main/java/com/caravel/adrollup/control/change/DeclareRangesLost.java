package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.RetiredLog;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.topology.RetiredGroup;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Lets a group's watermark pass batches that a shard can never fold. Every later answer lists them.
 *
 * @param ranges the batches to give up; empty selects those that a shard lacks and no site node
 *     stores. Batches that every shard holds, or that do not exist, are never declared. Those that
 *     only shards know must be named, since they may be newer than the observed inventories.
 */
public record DeclareRangesLost(String groupName, Coverage ranges, String reason)
    implements TopologyChange {
  @Override
  public Step planStep(ClusterObservation observation) {
    Topology topology = observation.topology();
    SiteGroup group = topology.findGroup(groupName);
    if (group == null) {
      RetiredGroup retired = ChangeChecks.getRetiredGroup(topology, groupName);
      RetiredLog log = observation.getRetiredLog(groupName);
      return declareLoss(
          observation, retired.site(), retired.coverage().union(log.uncounted()), log.stored());
    }
    Step wait =
        Step.Wait.createUnlessAll(
            group.nodes(),
            observation::isReachable,
            "answer, in case the batches are stored there");
    Coverage stored = observation.unionInventories(group, ClusterObservation.SiteNode::stored);
    return wait != null
        ? wait
        : declareLoss(
            observation,
            group.site(),
            stored.union(
                observation.unionInventories(group, ClusterObservation.SiteNode::released)),
            stored);
  }

  private Step declareLoss(
      ClusterObservation observation, String site, Coverage known, Coverage stored) {
    Topology topology = observation.topology();
    LossAssessment assessment = new LossAssessment(observation, groupName);
    Step wait = assessment.awaitReplicas();
    if (wait != null) {
      return wait;
    }
    Coverage heldByAnyShard = assessment.getHeldByAnyShard();
    Coverage excluded = assessment.getHeldByAllShards().union(topology.getLostCoverage());
    Coverage lost =
        (ranges.isEmpty()
                ? known.difference(stored)
                : known.union(heldByAnyShard).intersection(ranges))
            .difference(excluded);
    wait = ranges.isEmpty() ? awaitPossibleHolders(observation, lost) : null;
    if (wait != null) {
      return wait;
    }
    return lost.isEmpty()
        ? new Step.Done(describeResult(heldByAnyShard.difference(known).difference(excluded)))
        : new Step.Publish(
            new TopologyBuilder(topology)
                .addDataLoss(assessment.createLoss(site, lost, false, reason))
                .build(),
            "Declaring %d batches lost: %s".formatted(lost.getBatchCount(), lost));
  }

  /** Two answers do not show every released batch, because one can be from an emptied disk. */
  private static @Nullable Step awaitPossibleHolders(
      ClusterObservation observation, Coverage batches) {
    return Step.Wait.createUnlessAll(
        observation.topology().getActiveShards().stream()
            .filter(shard -> !observation.getCoverage(shard).containsAll(batches))
            .flatMap(shard -> shard.replicas().stream())
            .toList(),
        observation::isReachable,
        "answer, in case the batches %s are stored there. --range declares them without that answer"
            .formatted(batches));
  }

  private String describeResult(Coverage orphanedBatches) {
    StringJoiner options =
        new StringJoiner(
                " ",
                ". Only some shards have batches that no site node listed. If a second run names them too, declare them with ",
                "")
            .setEmptyValue("");
    for (StreamId stream : orphanedBatches.getStreams()) {
      for (OffsetRange range : orphanedBatches.getRanges(stream)) {
        options.add("--range %s:%d-%d".formatted(stream, range.start(), range.end()));
      }
    }
    return "Group %s has no further batches to declare lost%s".formatted(groupName, options);
  }
}
