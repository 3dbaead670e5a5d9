package com.caravel.adrollup.cli.backup;

import com.caravel.adrollup.billing.StatementRow;
import com.caravel.adrollup.billing.UnbilledAmounts;
import com.caravel.adrollup.cli.topology.ChangeExecutor;
import com.caravel.adrollup.cli.topology.ControlClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.control.change.UpdateSettings;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.settings.FeatureLevel;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.store.Grain;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Keeps a retention command from deleting amounts that a chain of statements has yet to bill. */
final class UnbilledGuard {
  private static final String REMEDY = "or pass --discard-unbilled";
  private static final String PATH = "/v1/unbilled?";
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(5);

  @Option(
      names = "--discard-unbilled",
      description = "Also deletes amounts that the statements have not billed yet.")
  private boolean discardUnbilled;

  /** If this returns, the caller must remove advertiser from {@code purging_advertisers}. */
  void preparePurge(ChangeExecutor executor, long advertiser)
      throws IOException, InterruptedException {
    if (discardUnbilled) {
      return;
    }
    Setting<Set<Long>> purging = RetentionSettings.PURGING_ADVERTISERS;
    try {
      // The first check keeps the events of an active advertiser from being rejected.
      checkBilled(executor, "advertiser=" + advertiser);
      if (!FeatureLevel.isEnabled(
          executor.observeCluster().topology().settings(), FeatureLevel.RELEASE_0_2)) {
        throw new IllegalArgumentException(
            "A purge needs feature_level=2. Run 'adrollup topology raise-feature-level', "
                + REMEDY);
      }
      executor.executeChange(
          new UpdateSettings(settings -> RetentionSettings.addId(settings, purging, advertiser)));
      checkBilled(executor, "advertiser=" + advertiser);
    } catch (IOException | IllegalArgumentException e) {
      if (executor.getDirectory().readTopology().settings().get(purging).contains(advertiser)) {
        executor.executeChange(
            new UpdateSettings(
                settings -> RetentionSettings.removeId(settings, purging, advertiser)));
      }
      throw e;
    }
  }

  /** Takes dates such as 2026-01-31. A null rawFloor stays as it is. */
  void checkExpiry(ChangeExecutor executor, @Nullable String rawFloor, String rollupFloor)
      throws IOException, InterruptedException {
    Timestamp affectedUntil =
        discardUnbilled ? null : checkBilled(executor, "before=" + rollupFloor).affectedUntil();
    if (affectedUntil == null) {
      return;
    }
    Settings settings = executor.observeCluster().topology().settings();
    if (rawFloor != null) {
      settings = settings.with(RetentionSettings.RAW_FLOOR.key(), rawFloor);
    }
    if (settings.get(RetentionSettings.RAW_FLOOR) < affectedUntil.epochMs()) {
      throw new IllegalArgumentException(
          "--rollups-before=%s lies inside a billed period that ends at %s, whose later corrections could not be billed. Raise --raw-before to that end, %s"
              .formatted(rollupFloor, affectedUntil, REMEDY));
    }
  }

  /**
   * Returns a floor in [currentMs, targetMs] before which everything is billed, or else currentMs.
   *
   * @param maxPeriodEndMs the floor lies in no billed period that ends later
   */
  long limitToBilled(ChangeExecutor executor, long targetMs, long currentMs, long maxPeriodEndMs)
      throws IOException, InterruptedException {
    long floorMs = targetMs;
    long stepMs = Grain.DAY.getWidthMs();
    while (floorMs > currentMs && !discardUnbilled) {
      UnbilledAmounts.Exposure exposure =
          fetchExposure(executor, PATH + "before=" + RollingWindow.formatFloor(floorMs));
      Timestamp affectedUntil = exposure.affectedUntil();
      if (!exposure.rows().isEmpty()) {
        for (StatementRow row : exposure.rows()) {
          floorMs =
              Math.min(
                  floorMs,
                  Grain.DAY.getCellStart(Objects.requireNonNull(row.periodFrom()).epochMs()));
        }
        System.out.printf(
            "Amounts from %s on wait for the next statement%n", RollingWindow.formatFloor(floorMs));
      } else if (affectedUntil != null && affectedUntil.epochMs() > maxPeriodEndMs) {
        floorMs -= stepMs;
        stepMs *= 2;
      } else {
        break;
      }
    }
    return Math.max(floorMs, currentMs);
  }

  private static UnbilledAmounts.Exposure fetchExposure(ChangeExecutor executor, String path)
      throws IOException, InterruptedException {
    return Json.MAPPER.readValue(
        new ControlClient(executor.getDirectory())
            .sendRequest(ApiRequest.of("GET", path), REQUEST_TIMEOUT),
        UnbilledAmounts.Exposure.class);
  }

  private static UnbilledAmounts.Exposure checkBilled(ChangeExecutor executor, String parameter)
      throws IOException, InterruptedException {
    String path = PATH + parameter;
    UnbilledAmounts.Exposure exposure = fetchExposure(executor, path);
    if (!exposure.rows().isEmpty()) {
      StatementRow first = exposure.rows().getFirst();
      throw new IllegalArgumentException(
          "This would delete amounts that no statement bills, such as cost_micros=%s of advertiser=%d from %s. GET %s lists all %d rows. Create the next statement first, %s"
              .formatted(
                  first.costMicros(),
                  first.advertiser(),
                  first.periodFrom(),
                  path,
                  exposure.rows().size(),
                  REMEDY));
    }
    return exposure;
  }
}
