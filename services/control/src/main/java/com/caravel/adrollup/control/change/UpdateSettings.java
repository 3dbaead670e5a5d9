package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Changes cluster settings.
 *
 * @param update must be idempotent, because it is applied until it changes nothing
 */
public record UpdateSettings(UnaryOperator<Settings> update) implements TopologyChange {
  @Override
  public Step planStep(ClusterObservation observation) {
    Topology topology = observation.topology();
    Settings settings = update.apply(topology.settings());
    if (!settings.equals(topology.settings())) {
      return new Step.Publish(topology.withSettings(settings), "Changing the settings");
    }
    List<String> unreachedNodes =
        topology.nodes().stream()
            .map(NodeSpec::name)
            .filter(name -> !observation.isReachable(name))
            .toList();
    return new Step.Done(
        "The settings are in effect"
            + (unreachedNodes.isEmpty()
                ? ""
                : ", except on %s until they reconnect".formatted(unreachedNodes)));
  }
}
