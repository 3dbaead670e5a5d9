package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import java.time.Duration;

/** The times from which raw rows and rollups are kept, and so the bounds that a query can have. */
public record RetentionFloors(long rawFloorMs, long rollupFloorMs) {
  /** 9999-01-01, after every event. A clock's reading could be before some. */
  static final long END_OF_TIME_MS = 253_370_764_800_000L;

  /** The floors that delete every event. */
  public static final RetentionFloors DELETE_ALL =
      new RetentionFloors(END_OF_TIME_MS, END_OF_TIME_MS);

  private static final long QUARTER_HOUR_MS = Duration.ofMinutes(15).toMillis();

  public RetentionFloors {
    rawFloorMs = Math.max(rawFloorMs, rollupFloorMs);
  }

  static RetentionFloors of(Settings settings) {
    return new RetentionFloors(
        settings.get(RetentionSettings.RAW_FLOOR), settings.get(RetentionSettings.ROLLUP_FLOOR));
  }

  /**
   * Returns failure, or {@code retention_changed} if the request planned its queries under the
   * floors of initial and an expiry has overtaken them. The request itself is valid then.
   */
  static ServiceException convertFailure(
      ServiceException failure, Settings initial, Settings current) {
    return failure.getCode().equals("data_expired") && !of(initial).equals(of(current))
        ? StatementStore.createRetentionChangedError()
        : failure;
  }

  RetentionFloors raiseTo(RetentionFloors other) {
    return new RetentionFloors(
        Math.max(rawFloorMs, other.rawFloorMs), Math.max(rollupFloorMs, other.rollupFloorMs));
  }

  /** Before the raw floor, only rollups by campaign and quarter hour remain. */
  boolean isReadable(long boundMs) {
    return boundMs >= (boundMs % QUARTER_HOUR_MS == 0 ? rollupFloorMs : rawFloorMs);
  }

  /** Returns range with a readable start. range must not start before the rollup floor. */
  TimeRange roundStartUp(TimeRange range) {
    long fromMs = range.fromMs();
    return isReadable(fromMs)
        ? range
        : new TimeRange(Math.ceilDiv(fromMs, QUARTER_HOUR_MS) * QUARTER_HOUR_MS, range.toMs());
  }

  /** Returns the quarter hour that contains the start of range, or range if it is empty. */
  static TimeRange getFirstQuarterHour(TimeRange range) {
    long fromMs = range.fromMs() - Math.floorMod(range.fromMs(), QUARTER_HOUR_MS);
    return BilledPeriod.isEmpty(range) ? range : new TimeRange(fromMs, fromMs + QUARTER_HOUR_MS);
  }

  /** Returns range with a readable end, unless it is empty or ends before the rollup floor. */
  TimeRange roundEndDown(TimeRange range) {
    long toMs = range.toMs();
    return toMs <= Math.max(range.fromMs(), rollupFloorMs) || isReadable(toMs)
        ? range
        : new TimeRange(range.fromMs(), toMs - Math.floorMod(toMs, QUARTER_HOUR_MS));
  }
}
