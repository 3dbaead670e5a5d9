package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.store.ExpiredDays;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Endpoint;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The digests of one replica's expired days in range.
 *
 * @param excludedAdvertisers the purged advertisers, which the digests omit
 * @param recoveredCoverage the declared-lost batches that the replica has folded
 * @param digestsByDay has no entry for a day without files
 * @param unknownDays the days that are not comparable, or whose digest is not computed yet
 * @param complete false if another request would compute more digests
 */
public record ExpiredDayDigests(
    TimeRange range,
    Set<Long> excludedAdvertisers,
    Coverage recoveredCoverage,
    Map<Long, Long> digestsByDay,
    Set<Long> unknownDays,
    boolean complete) {
  /**
   * Selects days.
   *
   * @param readsRawRows whether to scan the days that still have raw rows, which costs much more
   */
  public record Request(TimeRange range, boolean readsRawRows) {
    boolean includesDay(ExpiredDays.Day day) {
      return day.isComparable() && (readsRawRows || !day.hasRawRows());
    }
  }

  /** Each call computes the digest of at most one day. */
  public static final Endpoint<Request, ExpiredDayDigests> ENDPOINT =
      new Endpoint<>(
          "replica.expired_day_digests", Request.class, ExpiredDayDigests.class, Access.CENTRAL);

  /** Returns null if the digest of the day is unknown. */
  @Nullable Long findDigest(long dayStartMs) {
    return range.containsTime(dayStartMs) && !unknownDays.contains(dayStartMs)
        ? digestsByDay.getOrDefault(dayStartMs, 0L)
        : null;
  }
}
