package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.query.TimeRange;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The event times that one period of a chain bills, for each advertiser.
 *
 * @param advertiser the only billed advertiser, or null for all advertisers
 * @param defaultRange the range of every billed advertiser that rangesByAdvertiser lacks
 */
public record BilledPeriod(
    @Nullable Long advertiser,
    TimeRange defaultRange,
    SortedMap<Long, TimeRange> rangesByAdvertiser) {
  public TimeRange getRange(long advertiserId) {
    return rangesByAdvertiser.getOrDefault(advertiserId, defaultRange);
  }

  public boolean containsEvent(long advertiserId, long eventTimeMs) {
    TimeRange range = getRange(advertiserId);
    return (advertiser == null || advertiser == advertiserId)
        && eventTimeMs >= range.fromMs()
        && eventTimeMs < range.toMs();
  }

  /** Returns the smallest range that contains the range of every advertiser. */
  public TimeRange getEnclosingRange() {
    return Stream.concat(Stream.of(defaultRange), rangesByAdvertiser.values().stream())
        .reduce(
            defaultRange,
            (left, right) ->
                new TimeRange(
                    Math.min(left.fromMs(), right.fromMs()), Math.max(left.toMs(), right.toMs())));
  }
}
