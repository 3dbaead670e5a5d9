package com.caravel.adrollup.store.read;

import com.caravel.adrollup.store.AddedRows;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.SegmentMetadata;
import com.caravel.adrollup.store.version.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Implements {@link com.caravel.adrollup.store.StoreSnapshot#findAddedRangeStartMs}, for rows that
 * are spread evenly over each segment's times. Unflushed rows are taken to follow all segments.
 */
final class AddedRange {
  private record Extent(long fromMs, long toMs, long rowCount, boolean isVerified) {
    /** Returns the cost, in rows read in sequence, if all rows are read from startMs on. */
    double estimateCost(long startMs) {
      double earlierShare = Math.clamp((double) (startMs - fromMs) / (toMs - fromMs), 0, 1);
      // The later rows of a verified segment are read again for their own digest.
      return rowCount
          * (isVerified
              ? 2 * (1 - earlierShare)
              : AddedRows.ROWS_PER_ADDED_ROW * earlierShare + 1 - earlierShare);
    }
  }

  private AddedRange() {}

  static long findStartMs(Version version, long hourStartMs, Set<String> verifiedFiles) {
    long hourEndMs = Grain.HOUR.getCellEnd(hourStartMs);
    List<Extent> extents = new ArrayList<>();
    for (Segment segment : version.findSegments(hourStartMs, hourEndMs)) {
      SegmentMetadata metadata = segment.getMetadata();
      extents.add(
          new Extent(
              Math.max(hourStartMs, metadata.minTimeMs()),
              Math.min(hourEndMs, metadata.maxTimeMs() + 1),
              metadata.digests().stream()
                  .filter(hour -> hour.hourStartMs() == hourStartMs)
                  .mapToLong(hour -> Math.abs(hour.rowCount()))
                  .sum(),
              verifiedFiles.contains(segment.getFile().getEntry().name())));
    }
    long bestStartMs = hourStartMs;
    double minCost = (double) extents.stream().mapToLong(Extent::rowCount).sum();
    long lastMs = extents.stream().mapToLong(extent -> extent.toMs - 1).max().orElse(hourStartMs);
    for (long startMs :
        LongStream.concat(
                extents.stream().filter(extent -> !extent.isVerified).mapToLong(Extent::fromMs),
                LongStream.of(lastMs))
            .toArray()) {
      double cost = extents.stream().mapToDouble(extent -> extent.estimateCost(startMs)).sum();
      if (cost < minCost) {
        minCost = cost;
        bestStartMs = startMs;
      }
    }
    return bestStartMs;
  }
}
