package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.LatenessSettings;
import com.caravel.adrollup.model.settings.Settings;

/** Keeps a change of max_lateness from admitting events to a period that reports have closed. */
public final class LatenessFence {
  private LatenessFence() {}

  /** Returns step of an {@link UpdateSettings}, amended to maintain {@link LatenessSettings}. */
  public static Step amendStep(ClusterObservation observation, Step step) {
    return switch (step) {
      case Step.Publish publish -> recordPreviousValue(observation, publish);
      case Step.Done done -> recordTimeOfLowering(observation, done);
      case Step.Wait _ -> step;
    };
  }

  private static Step recordPreviousValue(ClusterObservation observation, Step.Publish step) {
    Settings current = observation.topology().settings();
    Settings next = step.successor().settings();
    Settings amended = LatenessSettings.recordChange(current, next, getLatestTimeMs(observation));
    return new Step.Publish(observation.topology().withSettings(amended), step.description());
  }

  /** The observing node's clock may be slow. */
  private static long getLatestTimeMs(ClusterObservation observation) {
    return observation.replicas().values().stream()
        .flatMap(replica -> replica.watermarksMs().values().stream())
        .reduce(observation.wallTimeMs(), Math::max);
  }

  private static Step recordTimeOfLowering(ClusterObservation observation, Step.Done step) {
    Settings settings = observation.topology().settings();
    if (settings.get(LatenessSettings.PREVIOUS).isZero()
        || settings.get(LatenessSettings.LOWERED_AT) > 0) {
      return step;
    }
    if (Step.Wait.createUnlessFenced(observation, "store max_lateness") != null) {
      return new Step.Done(
          step.description()
              + ". Periods close by the previous max_lateness until you repeat this command"
              + " while every site is reachable");
    }
    // Watermarks come from the sites' clocks, which may be ahead of this one.
    long loweredAtMs = getLatestTimeMs(observation) + CommonSettings.CLOCK_TOLERANCE.toMillis();
    return new Step.Publish(
        observation
            .topology()
            .withSettings(
                settings.with(LatenessSettings.LOWERED_AT.key(), Long.toString(loweredAtMs))),
        "Recording that every site has the lower max_lateness");
  }
}
