package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.LatenessState;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The checks that depend on the sender and on the current time.
 *
 * @param nowMs the site node's wall clock
 * @param maxLatenessMs the age limit without backfill scope, including the clock tolerance
 * @param hasBackfillScope whether old events and corrections are allowed
 * @param retentionFloorMs the event time before which data has expired, or 0
 * @param purgedAdvertisers the advertisers whose events are rejected
 * @param canSaveReasons whether an event may have the field reason
 */
public record EventRules(
    long nowMs,
    long maxLatenessMs,
    boolean hasBackfillScope,
    long retentionFloorMs,
    Set<Long> purgedAdvertisers,
    boolean canSaveReasons) {
  /** Accepts every event that some site could accept, for tools that forward events. */
  public static final EventRules UNRESTRICTED =
      new EventRules(Long.MAX_VALUE / 2, 0, true, 0, Set.of(), true);

  private static final long YEAR_2000_MS = Instant.parse("2000-01-01T00:00:00Z").toEpochMilli();
  private static final long RETRY_AFTER_MS = 100;
  private static final long MAX_FUTURE_MS = Duration.ofHours(1).toMillis();

  public static EventRules create(Settings settings, boolean hasBackfillScope, long nowMs) {
    return new EventRules(
            nowMs,
            LatenessState.read(settings).getAcceptedLatenessMs(nowMs)
                + CommonSettings.CLOCK_TOLERANCE.toMillis(),
            hasBackfillScope,
            0,
            RetentionSettings.getRejectedAdvertisers(settings),
            /* canSaveReasons= */ true)
        .withRetentionFloor(Math.max(0, settings.get(RetentionSettings.INGEST_FLOOR)));
  }

  /**
   * Throws {@code retention_changed} if a request that was validated under initial must not be
   * acknowledged. Replicas may drop events that were checked against an earlier floor or purge.
   */
  public static void checkRetentionUnchanged(Settings initial, Settings current) {
    if (!current.equals(initial)
        && !(current
                .get(RetentionSettings.INGEST_FLOOR)
                .equals(initial.get(RetentionSettings.INGEST_FLOOR))
            && RetentionSettings.getRejectedAdvertisers(initial)
                .containsAll(RetentionSettings.getRejectedAdvertisers(current)))) {
      throw ServiceException.unavailable(
          "retention_changed",
          "retention_ingest_floor or the purged advertisers changed during the request; repeat it",
          RETRY_AFTER_MS);
    }
  }

  public EventRules withRetentionFloor(long floorMs) {
    return new EventRules(
        nowMs, maxLatenessMs, hasBackfillScope, floorMs, purgedAdvertisers, canSaveReasons);
  }

  EventRules withCurrentTime(long newNowMs, long openPeriodStartMs) {
    return new EventRules(
        newNowMs,
        Math.min(maxLatenessMs, newNowMs - openPeriodStartMs),
        hasBackfillScope,
        retentionFloorMs,
        purgedAdvertisers,
        canSaveReasons);
  }

  /** Returns the error of the event on line, or null if it is accepted. */
  public @Nullable LineError findError(long line, Event event) {
    Rejection rejection = checkEvent(event.eventTimeMs(), event.revision(), event.advertiser());
    return rejection == null ? null : new LineError(line, rejection.code(), rejection.detail());
  }

  /** Returns why an otherwise valid event is rejected, or null if it is accepted. */
  @Nullable Rejection checkEvent(long eventTimeMs, int revision, long advertiser) {
    if (eventTimeMs < YEAR_2000_MS) {
      return new Rejection(
          "invalid_event_time",
          describeTime(eventTimeMs)
              + " is before 2000 and looks like epoch seconds; send epoch milliseconds");
    }
    if (eventTimeMs >= YEAR_2000_MS * 1000) {
      return new Rejection(
          "invalid_event_time",
          "event_time %d looks like epoch %s; send epoch milliseconds"
              .formatted(
                  eventTimeMs,
                  eventTimeMs < YEAR_2000_MS * 1_000_000 ? "microseconds" : "nanoseconds"));
    }
    if (eventTimeMs > nowMs + MAX_FUTURE_MS) {
      return new Rejection(
          "event_in_future",
          describeTime(eventTimeMs)
              + " is more than an hour after the current time "
              + Instant.ofEpochMilli(nowMs));
    }
    if (!hasBackfillScope && eventTimeMs < nowMs - maxLatenessMs) {
      return new Rejection(
          "event_too_late",
          describeTime(eventTimeMs)
              + " is before the max_lateness limit "
              + Instant.ofEpochMilli(nowMs - maxLatenessMs)
              + "; it needs a token with the backfill scope");
    }
    if (eventTimeMs < retentionFloorMs) {
      return new Rejection(
          "event_expired",
          describeTime(eventTimeMs)
              + " is before the retention floor "
              + Instant.ofEpochMilli(retentionFloorMs));
    }
    if (!purgedAdvertisers.isEmpty() && purgedAdvertisers.contains(advertiser)) {
      return new Rejection("advertiser_purged", "advertiser " + advertiser + " has been purged");
    }
    if (!hasBackfillScope && revision > 0) {
      return new Rejection(
          "backfill_required",
          "revision is " + revision + "; above 0 needs a token with the backfill scope");
    }
    return null;
  }

  private static String describeTime(long eventTimeMs) {
    return "event_time " + eventTimeMs + " (" + Instant.ofEpochMilli(eventTimeMs) + ")";
  }
}
