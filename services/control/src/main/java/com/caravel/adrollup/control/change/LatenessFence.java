package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.LatenessSettings;
import com.caravel.adrollup.model.settings.Settings;

/** Keeps a lowered max_lateness from closing periods for which a site still accepts events. */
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
    if (next.getMillis(CommonSettings.MAX_LATENESS)
        >= current.getMillis(CommonSettings.MAX_LATENESS)) {
      return step;
    }
    long previousMs =
        LatenessSettings.getMaxLatenessMs(current, observation.getOldestWatermarkMs());
    Settings amended =
        next.with(LatenessSettings.PREVIOUS.key(), previousMs + "ms")
            .with(LatenessSettings.LOWERED_AT.key(), "0");
    return new Step.Publish(observation.topology().withSettings(amended), step.description());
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
    long loweredAtMs = observation.wallTimeMs() + CommonSettings.CLOCK_TOLERANCE.toMillis();
    return new Step.Publish(
        observation
            .topology()
            .withSettings(
                settings.with(LatenessSettings.LOWERED_AT.key(), Long.toString(loweredAtMs))),
        "Recording that every site has the lower max_lateness");
  }
}
