package com.caravel.adrollup.serving.shard;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.store.SavedRange;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;

/**
 * Names the rows of one UTC day for which a slot's tables stand.
 *
 * @param cutoffMs the tables have the rows that were saved before this time, or {@link
 *     SavedRange#SEALED_CUTOFF_MS} for those of the day's seal
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"dayStartMs", "cutoffMs"})
public record TableSpan(long dayStartMs, long cutoffMs) {
  /**
   * Names the rows of a sealed day's tables from before its reseal. A shard that has not sealed the
   * day again, or no longer has the difference, takes it for its present seal.
   */
  public static final long PREVIOUS_SEAL_CUTOFF_MS = SavedRange.SEALED_CUTOFF_MS - 1;

  /**
   * Returns whether it is not the day's present seal, so that every shard may have rows beside it.
   */
  public boolean hasCutoff() {
    return cutoffMs != SavedRange.SEALED_CUTOFF_MS;
  }

  /** Returns the event times of the day within {@code range}, which overlaps it. */
  public TimeRange clipRange(TimeRange range) {
    return new TimeRange(
        Math.max(dayStartMs, range.fromMs()), Math.min(dayStartMs + TableKey.DAY_MS, range.toMs()));
  }
}
