package com.caravel.adrollup.export.changes;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.store.Retention;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What a cursor remembers of retention, so that it can list figures whose rows have been deleted.
 *
 * @param purgeChecksum the wrapping sum of a hash of each purged advertiser
 * @param days a few ascending ranges that contain every UTC day with data
 */
record RetainedData(long rawFloorMs, long rollupFloorMs, long purgeChecksum, List<TimeRange> days) {
  private static final int MAX_RANGE_COUNT = 8;

  static RetainedData of(Retention retention, NavigableSet<Long> dayStartsMs) {
    return new RetainedData(
        retention.rawFloorMs(),
        retention.rollupFloorMs(),
        computePurgeChecksum(retention),
        coverDays(dayStartsMs));
  }

  static RetainedData readFrom(ByteBuffer source) {
    return new RetainedData(
        source.getLong(),
        source.getLong(),
        source.getLong(),
        IntStream.range(0, source.get())
            .mapToObj(
                _ ->
                    new TimeRange(
                        source.getInt() * ChangeListing.DAY_MS,
                        source.getInt() * ChangeListing.DAY_MS))
            .toList());
  }

  void writeTo(ByteBuffer target) {
    target
        .putLong(rawFloorMs)
        .putLong(rollupFloorMs)
        .putLong(purgeChecksum)
        .put((byte) days.size());
    for (TimeRange range : days) {
      target.putInt((int) (range.fromMs() / ChangeListing.DAY_MS));
      target.putInt((int) (range.toMs() / ChangeListing.DAY_MS));
    }
  }

  /** Returns the starts of the days in [0, toMs). The bounds limit the work for a forged cursor. */
  LongStream streamDays(long toMs) {
    return days.stream()
        .flatMapToLong(
            range ->
                LongStream.iterate(
                    Math.max(0, range.fromMs()),
                    day -> day < Math.min(range.toMs(), toMs),
                    day -> day + ChangeListing.DAY_MS));
  }

  RetainedData withDays(NavigableSet<Long> dayStartsMs) {
    return new RetainedData(rawFloorMs, rollupFloorMs, purgeChecksum, coverDays(dayStartsMs));
  }

  boolean hasRetention(Retention retention) {
    return rawFloorMs == retention.rawFloorMs()
        && rollupFloorMs == retention.rollupFloorMs()
        && purgeChecksum == computePurgeChecksum(retention);
  }

  /** Returns whether a floor of current has passed timeMs since this was recorded. */
  boolean hasExpiredSince(long timeMs, Retention current) {
    return (timeMs >= rawFloorMs && timeMs < current.rawFloorMs())
        || (timeMs >= rollupFloorMs && timeMs < current.rollupFloorMs());
  }

  /** Returns the advertiser that was purged since, or all purged ones after several purges. */
  Set<Long> findPurgedSince(Retention current) {
    long difference = computePurgeChecksum(current) - purgeChecksum;
    return difference == 0
        ? Set.of()
        : current.purgedAdvertisers().stream()
            .filter(advertiser -> hashAdvertiser(advertiser) == difference)
            .findAny()
            .map(Set::of)
            .orElse(current.purgedAdvertisers());
  }

  private static long computePurgeChecksum(Retention retention) {
    return retention.purgedAdvertisers().stream().mapToLong(RetainedData::hashAdvertiser).sum();
  }

  private static long hashAdvertiser(long advertiser) {
    return UUID.nameUUIDFromBytes(ByteBuffer.allocate(Long.BYTES).putLong(advertiser).array())
        .getLeastSignificantBits();
  }

  /** Divides the days at the longest gaps between them. */
  private static List<TimeRange> coverDays(NavigableSet<Long> dayStartsMs) {
    List<Long> starts = List.copyOf(dayStartsMs);
    Set<Integer> firstIndexes =
        IntStream.range(1, starts.size())
            .boxed()
            .sorted(Comparator.comparingLong(index -> starts.get(index - 1) - starts.get(index)))
            .limit(MAX_RANGE_COUNT - 1)
            .collect(Collectors.toSet());
    List<TimeRange> ranges = new ArrayList<>();
    for (int first = 0, end = 1; end <= starts.size(); end++) {
      if (end == starts.size() || firstIndexes.contains(end)) {
        ranges.add(new TimeRange(starts.get(first), starts.get(end - 1) + ChangeListing.DAY_MS));
        first = end;
      }
    }
    return ranges;
  }
}
