package com.caravel.adrollup.testing.simulation.check;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation.Invariant;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that what a node reports as durable only grows, across crashes, while its disk is intact.
 */
final class DurabilityChecker {
  private record Observation(Coverage durable, int damageCount) {}

  private final Map<SimulatedNode, Observation> observations = new HashMap<>();

  void checkCoverage(SimulatedNode node, Coverage durable) {
    Observation previous =
        node.isDamaged()
            ? null
            : observations.put(node, new Observation(durable, node.getDamageCount()));
    if (previous != null
        && previous.damageCount() == node.getDamageCount()
        && !durable.containsAll(previous.durable())) {
      throw new InvariantViolation(
          Invariant.DURABILITY,
          "node=%s lost %s from an intact disk"
              .formatted(node.getName(), previous.durable().difference(durable)));
    }
  }
}
