package com.caravel.adrollup.store.compaction;

import com.caravel.adrollup.store.SavedRange;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Partition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps partitions apart at the recent cutoffs of saving. A report that reads serving tables up to
 * a cutoff then skips the earlier partitions, and reads the later ones through their cubes. Any
 * merge would still be correct; see {@link SavedRows}.
 *
 * @param periodMs the distance between cutoffs, or 0 if there are none
 * @param watermarkMs the earliest of the sites' watermarks, behind which the cutoffs in use stay
 * @param minRowCount a smaller partition is cheap to divide while it is read
 */
public record CutoffGroups(long periodMs, long nowMs, long watermarkMs, int minRowCount) {
  /** Tables that lag further behind make reports read the raw rows of a merged segment. */
  private static final int KEPT_CUTOFF_COUNT = 6;

  /** A flush's part has at least this share of {@code minRowCount}, as a divisor. */
  private static final int FLUSHED_PART_DIVISOR = 8;

  /**
   * A partition that spans a cutoff is alone in its set. Most of its rows are usually on one side,
   * and reports read only the others raw. A merge of two could have half of its rows on each.
   *
   * @param spanningFile is that of the first segment of such a partition, and is else null
   */
  private record Key(long period, @Nullable DataFile spanningFile) {
    static final Key SMALL = new Key(Long.MIN_VALUE, null);
  }

  /** Returns the sets of {@code partitions} within which jobs may be selected. */
  public Collection<List<Partition>> dividePartitions(List<Partition> partitions) {
    return periodMs == 0
        ? List.of(partitions)
        : partitions.stream()
            .collect(
                Collectors.groupingBy(this::createKey, LinkedHashMap::new, Collectors.toList()))
            .values();
  }

  /** Returns whether the {@code partitions} that are not small are in more than one set. */
  public boolean dividesLargePartitions(List<Partition> partitions) {
    return periodMs > 0
        && partitions.stream()
                .map(this::createKey)
                .filter(key -> !key.equals(Key.SMALL))
                .distinct()
                .count()
            > 1;
  }

  /**
   * Returns consecutive ranges of all times of saving, in each of which a flush writes its own
   * segments. A replay's rows would otherwise share them with fresh ones, across several cutoffs.
   *
   * @param sampledTimesMs the times of saving of every {@code step}-th row
   */
  public List<SavedRange> divideFlush(long[] sampledTimesMs, int step) {
    List<SavedRange> ranges = new ArrayList<>();
    long[] timesMs = periodMs == 0 ? new long[0] : Arrays.stream(sampledTimesMs).sorted().toArray();
    int minSampleCount = Math.max(1, minRowCount / FLUSHED_PART_DIVISOR / step);
    long fromMs = SavedRange.START_MS;
    for (int index = minSampleCount, start = 0; index <= timesMs.length - minSampleCount; index++) {
      if (index - start >= minSampleCount
          && findPeriod(timesMs[index - 1]) < findPeriod(timesMs[index])) {
        ranges.add(new SavedRange(fromMs, findPeriod(timesMs[index]) * periodMs));
        fromMs = ranges.getLast().toMs();
        start = index;
      }
    }
    ranges.add(new SavedRange(fromMs, Long.MAX_VALUE));
    return ranges;
  }

  private Key createKey(Partition partition) {
    if (partition.getRowCount() < minRowCount) {
      return Key.SMALL;
    }
    LongSummaryStatistics periods = new LongSummaryStatistics();
    for (Segment segment : partition.segments()) {
      periods.accept(findPeriod(segment.getMetadata().minSavedAtMs()));
      periods.accept(findPeriod(segment.getMetadata().maxSavedAtMs()));
    }
    return new Key(
        periods.getMax(),
        periods.getMin() < periods.getMax() ? partition.segments().getFirst().getFile() : null);
  }

  /** Returns a number that is equal for the times between two kept cutoffs. */
  private long findPeriod(long savedAtMs) {
    long period = Math.floorDiv(savedAtMs, periodMs);
    long watermarkPeriod = Math.floorDiv(Math.min(watermarkMs, nowMs), periodMs);
    return period > Math.floorDiv(nowMs, periodMs) - KEPT_CUTOFF_COUNT
        ? period
        : Math.clamp(period, watermarkPeriod - KEPT_CUTOFF_COUNT, watermarkPeriod);
  }
}
