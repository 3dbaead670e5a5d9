package com.caravel.adrollup.store;

import com.caravel.adrollup.model.query.TimeRange;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The UTC days between a store's rollup floor and its raw floor. Thread-safe. */
public interface ExpiredDays {
  /**
   * One day, which has no files if it is empty. Equal instances of one store have equal contents.
   *
   * @param isComparable whether the day is intact and entirely flushed
   * @param hasRawRows whether compaction has yet to replace rows by long-term rollups
   */
  record Day(
      long startMs,
      List<SnapshotDescriptor.FileEntry> files,
      boolean isComparable,
      boolean hasRawRows) {}

  /** Returns the consecutive days that overlap range, ascending. Reads no file. */
  List<Day> listDays(TimeRange range);

  /**
   * Returns a digest of the sums in all long-term rollups of a comparable day, which is 0 without
   * events. It depends on no dictionary, partitioning or time zone, and raw rows give the same
   * result as their rollups. Call it on a worker.
   *
   * @return null if the store's day no longer equals day
   */
  @Nullable Long computeDigest(Day day, Set<Long> excludedAdvertisers);
}
