package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.model.settings.RetentionState;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;

/**
 * Purges an advertiser.
 *
 * @param fencesFirst whether every site must reject the advertiser's events before the version that
 *     deletes them, so that the caller can check what is deleted
 */
public record PurgeAdvertiser(long advertiser, boolean fencesFirst) implements TopologyChange {
  @Override
  public Step planStep(ClusterObservation observation) {
    Topology topology = observation.topology();
    Settings settings = topology.settings();
    RetentionState retention = RetentionState.read(settings);
    if (fencesFirst && !retention.purgedAdvertisers().contains(advertiser)) {
      ChangeChecks.checkNoUncountedBatches(observation);
      if (!retention.purgingAdvertisers().contains(advertiser)) {
        return new Step.Publish(
            topology.withSettings(
                RetentionState.applyTransition(settings, state -> state.fencePurge(advertiser))),
            "Rejecting the events of advertiser=" + advertiser);
      }
      Step wait = Step.Wait.createUnlessFenced(observation, "reject the advertiser's events");
      if (wait != null) {
        return wait;
      }
    }
    return new UpdateSettings(
            current ->
                RetentionState.applyTransition(current, state -> state.commitPurge(advertiser)))
        .planStep(observation);
  }
}
