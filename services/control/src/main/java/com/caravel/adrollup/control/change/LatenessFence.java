package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.LatenessState;
import com.caravel.adrollup.model.settings.Settings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Keeps a change of max_lateness from admitting events to a period that reports have closed. */
public final class LatenessFence {
  private static final long BOUND_TOLERANCE_MS = 60_000;

  private LatenessFence() {}

  /** Returns step of an {@link UpdateSettings}, amended to maintain the {@link LatenessState}. */
  public static Step amendStep(ClusterObservation observation, Step step) {
    return switch (step) {
      case Step.Publish publish -> recordPreviousValue(observation, publish);
      case Step.Done done -> recordTimeOfLowering(observation, done);
      case Step.Wait _ -> step;
    };
  }

  /**
   * Returns the time to record for a change: the latest of watermarkBoundsMs and wallTimesMs. The
   * latest of three or more wall times is ignored, because one fast clock would delay a raise.
   */
  public static long computeChangeTimeMs(List<Long> wallTimesMs, List<Long> watermarkBoundsMs) {
    List<Long> sortedTimesMs =
        wallTimesMs.stream()
            .filter(timeMs -> timeMs > 0)
            .sorted(Comparator.reverseOrder())
            .toList();
    return Stream.concat(
            sortedTimesMs.stream().skip(sortedTimesMs.size() >= 3 ? 1 : 0),
            watermarkBoundsMs.stream())
        .reduce(0L, Math::max);
  }

  private static long computeChangeTimeMs(ClusterObservation observation) {
    List<Long> wallTimesMs = new ArrayList<>(List.of(observation.wallTimeMs()));
    List<Long> boundsMs = new ArrayList<>();
    for (ClusterObservation.SiteNode node : observation.siteNodes().values()) {
      wallTimesMs.add(node.wallTimeMs());
      boundsMs.add(node.watermarkBoundMs());
    }
    observation
        .replicas()
        .values()
        .forEach(replica -> boundsMs.addAll(replica.watermarksMs().values()));
    return computeChangeTimeMs(wallTimesMs, boundsMs);
  }

  /**
   * Returns step of an {@link AddGroup}, or first a step that passes the sites' watermark bound to
   * the new nodes. Central nodes with slow clocks have discarded the watermarks that would.
   */
  public static Step amendAddition(ClusterObservation observation, Step step) {
    // A checkpoint raises the bounds of two nodes.
    long boundMs =
        observation.siteNodes().values().stream()
            .map(ClusterObservation.SiteNode::watermarkBoundMs)
            .sorted(Comparator.reverseOrder())
            .skip(1)
            .reduce(observation.wallTimeMs(), Math::max);
    Settings settings = observation.topology().settings();
    long recordedMs =
        Math.max(observation.wallTimeMs(), LatenessState.read(settings).initialBoundMs());
    if (!(step instanceof Step.Publish) || Math.abs(boundMs - recordedMs) <= BOUND_TOLERANCE_MS) {
      return step;
    }
    return new Step.Publish(
        observation
            .topology()
            .withSettings(
                LatenessState.applyTransition(settings, state -> state.withInitialBound(boundMs))),
        "Recording the closed periods for the new nodes");
  }

  /** Returns whether changes raise the max_lateness of current. */
  public static boolean isRaise(Settings current, Map<String, String> changes) {
    return current.withAll(changes).getMillis(CommonSettings.MAX_LATENESS)
        > current.getMillis(CommonSettings.MAX_LATENESS);
  }

  private static Step recordPreviousValue(ClusterObservation observation, Step.Publish step) {
    Settings current = observation.topology().settings();
    Settings next = step.successor().settings();
    Settings amended = LatenessState.recordChange(current, next, computeChangeTimeMs(observation));
    return new Step.Publish(observation.topology().withSettings(amended), step.description());
  }

  private static Step recordTimeOfLowering(ClusterObservation observation, Step.Done step) {
    Settings settings = observation.topology().settings();
    if (!LatenessState.read(settings).isLoweringPending()) {
      return step;
    }
    if (Step.Wait.createUnlessFenced(observation, "store max_lateness") != null) {
      return new Step.Done(
          step.description()
              + ". Periods close by the previous max_lateness until you repeat this command"
              + " while every site is reachable");
    }
    // Watermarks come from the sites' clocks, which may be ahead of this one.
    long loweredAtMs =
        Math.max(observation.wallTimeMs(), computeChangeTimeMs(observation))
            + CommonSettings.CLOCK_TOLERANCE.toMillis();
    return new Step.Publish(
        observation
            .topology()
            .withSettings(
                LatenessState.applyTransition(
                    settings, state -> state.confirmLowering(loweredAtMs))),
        "Recording that every site has the lower max_lateness");
  }
}
