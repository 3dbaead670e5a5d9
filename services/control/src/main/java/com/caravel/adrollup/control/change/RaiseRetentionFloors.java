package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.TopologyRules;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.LatenessState;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.RetentionState;
import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Raises the retention floors in two versions. The first makes sites reject older events, and holds
 * back new statements. The second has the floors and a barrier, the batches saved until then, so
 * that every replica freezes the same long-term rollups.
 */
public final class RaiseRetentionFloors implements TopologyChange {
  private final Settings floors;
  private final boolean isChecked;

  /** The batches that sites held once they all rejected events before the raw floor. */
  private @Nullable Coverage savedBatches;

  private long savedVersion;

  /** Takes dates such as 2026-01-31. A null floor stays as it is. */
  public RaiseRetentionFloors(@Nullable String rawFloor, @Nullable String rollupFloor) {
    this(rawFloor, rollupFloor, false);
  }

  /** With isChecked, the caller checks the open voids, and the change records days to trim. */
  public RaiseRetentionFloors(
      @Nullable String rawFloor, @Nullable String rollupFloor, boolean isChecked) {
    this.isChecked = isChecked;
    Settings settings = Settings.DEFAULTS;
    if (rawFloor != null) {
      settings = settings.with(RetentionSettings.RAW_FLOOR.key(), rawFloor);
    }
    if (rollupFloor != null) {
      settings = settings.with(RetentionSettings.ROLLUP_FLOOR.key(), rollupFloor);
    }
    settings.validate(RetentionSettings.ALL);
    floors = settings;
  }

  @Override
  public Step planStep(ClusterObservation observation) {
    Topology topology = observation.topology();
    Settings current = topology.settings();
    Settings target = current.withAll(floors.asMap());
    RetentionState retention = RetentionState.read(current);
    RetentionState.Floors newFloors = RetentionState.read(target).floors();
    if (newFloors.equals(retention.floors())) {
      return new Step.Done("The retention floors are published");
    }
    checkFloors(observation, target);
    if (!retention.hasExpiryFence(newFloors.rawMs())) {
      return new Step.Publish(
          topology.withSettings(
              RetentionState.applyTransition(
                  current, state -> state.fenceExpiry(newFloors.rawMs()))),
          retention.ingestFloorMs() < newFloors.rawMs()
              ? "Rejecting events before " + RetentionSettings.formatFloor(newFloors.rawMs())
              : "Holding back new statements");
    }
    Step wait = Step.Wait.createUnlessFenced(observation, "reject events before the raw floor");
    if (wait != null) {
      return wait;
    }
    Coverage held =
        observation.siteNodes().values().stream()
            .map(node -> node.stored().union(node.released()))
            .reduce(topology.getRetiredCoverage(), Coverage::union)
            .difference(topology.getLostCoverage());
    if (savedVersion != topology.version()) {
      // Another command may have removed the fence meanwhile.
      savedBatches = null;
      savedVersion = topology.version();
    }
    boolean firstObservation = savedBatches == null;
    // An unacknowledged batch can disappear again.
    savedBatches = savedBatches == null ? held : savedBatches.intersection(held);
    Coverage barrier =
        topology.shards().stream()
            .map(observation::getCoverage)
            .reduce(held, Coverage::intersection);
    // One more observation also puts appends that were in progress into the barrier.
    if (firstObservation || !barrier.containsAll(savedBatches)) {
      return new Step.Wait("Waiting for every shard to hold the events saved so far");
    }
    return new Step.Publish(
        topology.withSettings(
            RetentionState.applyTransition(
                current, state -> state.commitExpiry(newFloors, barrier, isChecked))),
        "Raising the retention floors");
  }

  /**
   * Returns settings under which sites accept the events from the raw floor on, and statements
   * proceed.
   */
  public static Settings removeFence(Settings settings) {
    return RetentionState.applyTransition(settings, RetentionState::abortExpiry);
  }

  private static void checkFloors(ClusterObservation observation, Settings target) {
    Topology topology = observation.topology();
    for (Setting<Long> floor :
        List.of(RetentionSettings.RAW_FLOOR, RetentionSettings.ROLLUP_FLOOR)) {
      if (target.get(floor) < topology.settings().get(floor)) {
        throw TopologyRules.createConflict(
            "%s=%s cannot be lowered"
                .formatted(floor.key(), topology.settings().asMap().get(floor.key())));
      }
    }
    long rawFloorMs = target.get(RetentionSettings.RAW_FLOOR);
    if (target.get(RetentionSettings.ROLLUP_FLOOR) > rawFloorMs) {
      throw TopologyRules.createConflict(
          "retention_rollup_floor must not be after retention_raw_floor");
    }
    if (topology.getActiveShards().size() != topology.shards().size()) {
      throw TopologyRules.createConflict("Retention floors cannot change during a split");
    }
    if (rawFloorMs > topology.settings().get(RetentionSettings.RAW_FLOOR)) {
      ChangeChecks.checkNoUncountedBatches(observation);
    }
    // Watermarks come from the sites' clocks, so every clock would have to be wrong at once.
    long limitMs =
        Math.min(observation.wallTimeMs(), observation.getOldestWatermarkMs())
            - LatenessState.read(target).getMaxLatenessMs(observation.getOldestWatermarkMs())
            - CommonSettings.CLOCK_TOLERANCE.toMillis();
    if (rawFloorMs > limitMs) {
      throw TopologyRules.createConflict(
          "retention_raw_floor=%s is after %s, the oldest watermark minus max_lateness"
              .formatted(Instant.ofEpochMilli(rawFloorMs), Instant.ofEpochMilli(limitMs)));
    }
  }
}
