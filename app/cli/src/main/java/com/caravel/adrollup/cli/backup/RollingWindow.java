package com.caravel.adrollup.cli.backup;

import com.caravel.adrollup.cli.topology.ChangeExecutor;
import com.caravel.adrollup.cli.topology.ChangeOptions;
import com.caravel.adrollup.cli.topology.ControlClient;
import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.change.RaiseRetentionFloors;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.server.health.NodeStatus;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.system.LocalDisk;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that give the retention floors as ages, and the expiry that they cause. */
final class RollingWindow {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  @Option(
      names = "--keep-raw",
      paramLabel = "DURATION",
      description =
          "Deletes the raw rows of older days, such as 400d, if they are billed. Run it daily.")
  private @Nullable Duration rawAge;

  @Option(
      names = "--keep-rollups",
      paramLabel = "DURATION",
      description = "The same for rollups; at least --keep-raw.")
  private @Nullable Duration rollupAge;

  @Option(
      names = "--trust-clock",
      description =
          "Ends the window at the cluster's time, even if less time was measured since the last run.")
  private boolean trustsClock;

  boolean isRequested() {
    return rawAge != null || rollupAge != null || trustsClock;
  }

  void expireEvents(ChangeOptions options, UnbilledGuard guard)
      throws IOException, InterruptedException {
    if (rawAge == null || (rollupAge != null && rollupAge.compareTo(rawAge) < 0)) {
      throw new IllegalArgumentException(
          "--keep-raw is required, and must not exceed --keep-rollups");
    }
    ChangeExecutor executor = options.createExecutor();
    try {
      advanceFloors(executor, guard, rawAge);
    } catch (IOException | RuntimeException failure) {
      // The fence of an interrupted run would hold back statements until a run succeeds.
      UnbilledGuard.removeFenceAfterFailure(executor, RaiseRetentionFloors::removeFence);
      throw failure;
    }
  }

  private void advanceFloors(ChangeExecutor executor, UnbilledGuard guard, Duration rawAge)
      throws IOException, InterruptedException {
    ClusterObservation observation = executor.observeCluster();
    Settings settings = observation.topology().settings();
    if (observation.getOldestWatermarkMs() == 0) {
      throw new IOException("A shard has no watermark of some site; see 'adrollup status'");
    }
    long endMs =
        Math.min(
            readTimeMs(executor.getDirectory(), observation), observation.getOldestWatermarkMs());
    long rawFloorMs = settings.get(RetentionSettings.RAW_FLOOR);
    long targetMs =
        guard.limitToBilled(
            executor, "raw_before", Grain.DAY.getCellStart(endMs - rawAge.toMillis()), rawFloorMs);
    if (targetMs > rawFloorMs) {
      guard.raiseFloors(executor, formatFloor(targetMs), null);
      rawFloorMs = targetMs;
    } else {
      // The last run may have been interrupted.
      UnbilledGuard.removeFence(executor, RaiseRetentionFloors::removeFence);
      DeletionLease.awaitTrimming(executor);
    }
    System.out.println("Raw rows are kept from " + formatFloor(rawFloorMs));
    if (rollupAge != null) {
      long rollupFloorMs = settings.get(RetentionSettings.ROLLUP_FLOOR);
      targetMs = Math.min(rawFloorMs, Grain.DAY.getCellStart(endMs - rollupAge.toMillis()));
      targetMs = guard.limitToBilled(executor, "before", targetMs, rollupFloorMs);
      if (targetMs > rollupFloorMs) {
        guard.raiseFloors(executor, null, formatFloor(targetMs));
      }
      System.out.println("Rollups are kept from " + formatFloor(targetMs));
    }
  }

  static String formatFloor(long floorMs) {
    return floorMs == RetentionSettings.NO_FLOOR
        ? "the first event"
        : LocalDate.ofEpochDay(Math.floorDiv(floorMs, DAY_MS)).toString();
  }

  /** Returns the earliest of this host's clock, the cluster's, and the {@link TimeBound}. */
  private long readTimeMs(ClusterDirectory directory, ClusterObservation observation)
      throws IOException, InterruptedException {
    long clockMs = Math.min(System.currentTimeMillis(), observation.wallTimeMs());
    Disk disk = new LocalDisk(directory.root());
    // This comes first, or the later uptimes of a concurrent run would look like a restart.
    TimeBound previous = trustsClock ? null : TimeBound.FILE.read(disk);
    Map<String, Long> uptimesMs =
        new ControlClient(directory)
            .fetchStatuses().stream()
                .collect(Collectors.toMap(NodeStatus::name, NodeStatus::uptimeMs));

    TimeBound bound;
    if (previous != null) {
      bound = previous.advanceTo(uptimesMs);
    } else if (trustsClock) {
      bound = new TimeBound(clockMs, uptimesMs);
    } else {
      bound = TimeBound.createFirst(directory.readCreationTimeMs(), clockMs, uptimesMs);
    }
    TimeBound.FILE.write(disk, bound);
    if (clockMs - bound.timeMs() > DAY_MS) {
      System.err.printf(
          "The clocks show %s, but the nodes' uptimes confirm only %s, at which the window ends. If the clocks are right, run this once with --trust-clock%n",
          Instant.ofEpochMilli(clockMs), Instant.ofEpochMilli(bound.timeMs()));
    }
    return Math.min(clockMs, bound.timeMs());
  }
}
