package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.TopologyRules;
import com.caravel.adrollup.model.topology.GroupState;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a topology change needs next. */
public sealed interface Step {
  /** Returns a progress message for the operator. */
  String description();

  /** The caller signs and publishes successor. */
  record Publish(Topology successor, String description) implements Step {
    public Publish {
      TopologyRules.checkTopology(successor);
    }
  }

  /** The caller observes again after a delay. */
  record Wait(String description) implements Step {
    /** Returns a step that names the nodes which fail condition, or null if there are none. */
    static @Nullable Wait createUnlessAll(
        List<String> nodeNames, Predicate<String> condition, String expectedAction) {
      List<String> pendingNodes = nodeNames.stream().filter(condition.negate()).toList();
      return pendingNodes.isEmpty()
          ? null
          : new Wait(
              "Waiting for %s to %s".formatted(String.join(", ", pendingNodes), expectedAction));
    }

    /**
     * Returns a step that names the site groups which can still add events under an older topology
     * than that of observation, or null if there are none.
     */
    public static @Nullable Wait createUnlessFenced(
        ClusterObservation observation, String expectedAction) {
      Topology topology = observation.topology();
      return createUnlessAll(
          topology.groups().stream().map(SiteGroup::name).toList(),
          name ->
              topology.getGroup(name).state() != GroupState.RECOVERING
                  && observation.hasQuorum(topology.getGroup(name)),
          expectedAction);
    }
  }

  /** The goal is reached. */
  record Done(String description) implements Step {}
}
