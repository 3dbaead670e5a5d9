package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.TopologyRules;
import com.caravel.adrollup.model.Build;
import com.caravel.adrollup.model.settings.FeatureLevel;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Raises the {@link FeatureLevel} to level, if every node supports it.
 *
 * @param buildsByNode the builds of the nodes that answered
 */
public record RaiseFeatureLevel(int level, Map<String, Build> buildsByNode)
    implements TopologyChange {
  @Override
  public Step planStep(ClusterObservation observation) {
    Topology topology = observation.topology();
    int currentLevel = topology.settings().get(FeatureLevel.SETTING);
    if (currentLevel >= level) {
      return new Step.Done("The cluster is at feature level " + currentLevel);
    }
    List<String> problems = new ArrayList<>();
    for (NodeSpec node : topology.nodes()) {
      Build build = buildsByNode.get(node.name());
      if (build == null) {
        problems.add(node.name() + " does not answer");
      } else if (build.supportedFeatureLevel() < level) {
        problems.add(node.name() + " runs " + build.version());
      }
    }
    if (!problems.isEmpty()) {
      throw TopologyRules.createConflict(
          "Every node must support feature_level=%d, but %s"
              .formatted(level, String.join(", ", problems)));
    }
    return new Step.Publish(
        topology.withSettings(
            topology.settings().with(FeatureLevel.SETTING.key(), Integer.toString(level))),
        "Raising the feature level from %d to %d".formatted(currentLevel, level));
  }
}
