package com.caravel.adrollup.cli.backup;

import com.caravel.adrollup.billing.DeletionGate;
import com.caravel.adrollup.billing.StatementRow;
import com.caravel.adrollup.billing.UnbilledAmounts;
import com.caravel.adrollup.cli.topology.ChangeExecutor;
import com.caravel.adrollup.cli.topology.ControlClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.control.change.PurgeAdvertiser;
import com.caravel.adrollup.control.change.RaiseRetentionFloors;
import com.caravel.adrollup.control.change.TopologyChange;
import com.caravel.adrollup.control.change.UpdateSettings;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.RetentionState;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.Grain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Signs the versions of a purge or an expiry, which the central nodes check; see {@link
 * DeletionGate}. It asks for the same check before the fence, so that a command that will be
 * refused does not disturb senders.
 */
final class UnbilledGuard {

  @Option(
      names = "--discard-unbilled",
      description = "Also deletes amounts that the statements have not billed yet.")
  private boolean discardUnbilled;

  void purgeAdvertiser(ChangeExecutor executor, long advertiser)
      throws IOException, InterruptedException {
    executeDeletion(
        executor,
        new PurgeAdvertiser(advertiser, !discardUnbilled),
        new DeletionGate.Deletion(advertiser, null, null),
        settings ->
            RetentionState.applyTransition(settings, state -> state.abortPurge(advertiser)));
  }

  /** Takes dates such as 2026-01-31. A null floor stays as it is. */
  void raiseFloors(ChangeExecutor executor, @Nullable String rawFloor, @Nullable String rollupFloor)
      throws IOException, InterruptedException {

    // An interrupted command may have published its floors.
    DeletionLease.awaitTrimming(executor);
    executeDeletion(
        executor,
        new RaiseRetentionFloors(rawFloor, rollupFloor, !discardUnbilled),
        new DeletionGate.Deletion(null, parseFloor(rawFloor), parseFloor(rollupFloor)),
        RaiseRetentionFloors::removeFence);
    DeletionLease.awaitTrimming(executor);
  }

  /**
   * Returns a floor in [currentMs, targetMs] before which everything is billed, and which {@link
   * #raiseFloors} accepts, or else currentMs.
   *
   * @param floorParameter {@code raw_before} or {@code before}, for the raw or the rollup floor
   */
  long limitToBilled(ChangeExecutor executor, String floorParameter, long targetMs, long currentMs)
      throws IOException, InterruptedException {
    long floorMs = targetMs;
    while (floorMs > currentMs && !discardUnbilled) {
      String date = RollingWindow.formatFloor(floorMs);
      UnbilledAmounts.Exposure exposure =
          fetchExposure(executor, new DeletionGate.Deletion(null, null, parseFloor(date)));
      long limitMs = floorMs - 1;
      if (!exposure.rows().isEmpty()) {
        for (StatementRow row : exposure.rows()) {
          limitMs = Math.min(limitMs, Objects.requireNonNull(row.periodFrom()).epochMs());
        }
        System.out.printf(
            "Amounts from %s on wait for the next statement%n", RollingWindow.formatFloor(limitMs));
      } else {
        if (!floorParameter.equals("before")) {
          exposure =
              fetchExposure(executor, new DeletionGate.Deletion(null, parseFloor(date), null));
        }
        if (exposure.obstacles().isEmpty()) {
          break;
        }
        for (UnbilledAmounts.Obstacle obstacle : exposure.obstacles()) {
          limitMs = Math.min(limitMs, obstacle.from().epochMs());
        }
        System.out.println(exposure.obstacles().getFirst().detail());
      }
      floorMs = Grain.DAY.getCellStart(limitMs);
    }
    return Math.max(floorMs, currentMs);
  }

  /** Publishes the settings of removeFence, unless the last known topology has them already. */
  static void removeFence(ChangeExecutor executor, UnaryOperator<Settings> removeFence)
      throws IOException, InterruptedException {
    Settings settings = executor.getDirectory().readTopology().settings();
    if (!removeFence.apply(settings).equals(settings)) {
      executor.withoutTimeout().executeChange(new UpdateSettings(removeFence));
    }
  }

  /** Only prints its own failure, so that the command reports the first one. */
  static void removeFenceAfterFailure(ChangeExecutor executor, UnaryOperator<Settings> removeFence)
      throws InterruptedException {
    try {
      removeFence(executor, removeFence);
    } catch (IOException e) {
      System.err.printf(
          "Sites may reject the affected events for another minute, or until the metadata log has a quorum: %s%n",
          e.getMessage());
    }
  }

  private void executeDeletion(
      ChangeExecutor executor,
      TopologyChange change,
      DeletionGate.Deletion deletion,
      UnaryOperator<Settings> removeFence)
      throws IOException, InterruptedException {
    try (var _ = new DeletionLease(executor.getDirectory())) {
      executor.setDiscardUnbilled(discardUnbilled);
      executor.executeCheckedChange(
          change,
          (current, successor) -> {
            if (!discardUnbilled
                && DeletionGate.Deletion.listBetween(current.settings(), successor.settings())
                    .isEmpty()) {
              checkBeforeFence(executor, deletion);
            }
          });
    } catch (IOException | RuntimeException failure) {
      removeFenceAfterFailure(executor, removeFence);
      throw failure;
    }
    // An interrupted command may have left a fence beyond this command's floor.
    removeFence(executor, removeFence);
  }

  private static void checkBeforeFence(ChangeExecutor executor, DeletionGate.Deletion deletion)
      throws InterruptedException {
    try {
      String refusal = deletion.findRefusal(fetchExposure(executor, deletion));
      if (refusal != null) {
        throw ControlClient.createUnbilledError(refusal);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static UnbilledAmounts.Exposure fetchExposure(
      ChangeExecutor executor, DeletionGate.Deletion deletion)
      throws IOException, InterruptedException {
    return Json.MAPPER.readValue(
        new ControlClient(executor.getDirectory())
            .sendDeletionCheck(ApiRequest.of("GET", deletion.formatRequestPath())),
        UnbilledAmounts.Exposure.class);
  }

  private static @Nullable Long parseFloor(@Nullable String date) {
    return date == null || date.isEmpty()
        ? null
        : Settings.DEFAULTS
            .with(RetentionSettings.RAW_FLOOR.key(), date)
            .get(RetentionSettings.RAW_FLOOR);
  }
}
