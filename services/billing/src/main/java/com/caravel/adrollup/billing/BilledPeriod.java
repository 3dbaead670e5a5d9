package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.query.TimeRange;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The event times that one period of a chain bills, for each advertiser. A range may be empty.
 *
 * @param advertiser the only billed advertiser, or null for all advertisers
 * @param defaultRange the range of every billed advertiser that rangesByAdvertiser lacks
 */
record BilledPeriod(
    @Nullable Long advertiser,
    TimeRange defaultRange,
    SortedMap<Long, TimeRange> rangesByAdvertiser) {
  TimeRange getRange(long advertiserId) {
    return rangesByAdvertiser.getOrDefault(advertiserId, defaultRange);
  }

  /** Returns the range of advertiserId, or defaultRange for null. */
  TimeRange selectRange(@Nullable Long advertiserId) {
    return advertiserId == null ? defaultRange : getRange(advertiserId);
  }

  boolean coversAdvertiser(long advertiserId) {
    return advertiser == null || advertiser == advertiserId;
  }

  boolean isEmptyFor(long advertiserId) {
    return isEmpty(getRange(advertiserId));
  }

  /** Returns the distinct ranges that are not empty. */
  List<TimeRange> listRanges() {
    return Stream.concat(Stream.of(defaultRange), rangesByAdvertiser.values().stream())
        .filter(range -> !isEmpty(range))
        .distinct()
        .toList();
  }

  BilledPeriod mapRanges(UnaryOperator<TimeRange> mapper) {
    SortedMap<Long, TimeRange> ranges = new TreeMap<>(rangesByAdvertiser);
    ranges.replaceAll((_, range) -> mapper.apply(range));
    return new BilledPeriod(advertiser, mapper.apply(defaultRange), ranges);
  }

  /** Returns the results of combiner for each advertiser's ranges in this period and in other. */
  BilledPeriod combineRanges(BilledPeriod other, BinaryOperator<TimeRange> combiner) {
    SortedMap<Long, TimeRange> ranges = new TreeMap<>(rangesByAdvertiser);
    ranges.putAll(other.rangesByAdvertiser);
    ranges.replaceAll((id, _) -> combiner.apply(getRange(id), other.getRange(id)));
    return new BilledPeriod(advertiser, combiner.apply(defaultRange, other.defaultRange), ranges);
  }

  /** Keeps an advertiser's range only if its range in other is empty. */
  BilledPeriod selectRangesEmptyIn(BilledPeriod other) {
    return (advertiser == null ? this : selectAdvertiser(advertiser))
        .combineRanges(
            other,
            (range, otherRange) ->
                isEmpty(otherRange) ? range : new TimeRange(range.toMs(), range.toMs()));
  }

  BilledPeriod selectAdvertiser(long advertiserId) {
    return new BilledPeriod(advertiserId, getRange(advertiserId), new TreeMap<>());
  }

  BilledPeriod excludeTimesBefore(long timeMs) {
    return mapRanges(range -> new TimeRange(Math.max(range.fromMs(), timeMs), range.toMs()));
  }

  /** Returns whether any advertiser's ranges in this period and in other share an instant. */
  boolean overlaps(BilledPeriod other) {
    return hasCommonInstant(defaultRange, other.defaultRange)
        || Stream.concat(
                rangesByAdvertiser.keySet().stream(), other.rangesByAdvertiser.keySet().stream())
            .anyMatch(id -> hasCommonInstant(getRange(id), other.getRange(id)));
  }

  static boolean hasCommonInstant(TimeRange left, TimeRange right) {
    return Math.max(left.fromMs(), right.fromMs()) < Math.min(left.toMs(), right.toMs());
  }

  static boolean isEmpty(TimeRange range) {
    return range.toMs() <= range.fromMs();
  }
}
