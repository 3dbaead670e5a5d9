package com.caravel.adrollup.store;

import com.caravel.adrollup.model.query.TimeRange;
import java.util.List;

/** The rows that reports read. Thread-safe. */
public interface ScanSource {
  /**
   * Returns whether planning or reading [fromMs, toMs) may wait for the archive, and fail with
   * {@code archive_unavailable}. Such work belongs on the archive's worker pool.
   */
  boolean hasArchivedRows(long fromMs, long toMs);

  /**
   * Returns non-empty scans that together count each event of request exactly once, from the
   * smallest tables that can answer it. Reads indexes, so call it on a worker. Fails with {@code
   * data_expired} if request needs expired rows.
   */
  List<Scan> planScans(ScanRequest request);

  /**
   * Returns optional tasks after which {@link #planScans} of parts of request's range takes less
   * time. They may run in parallel, while the source is valid. Call it on a worker.
   */
  default List<Runnable> listPreparations(ScanRequest request) {
    return List.of();
  }

  /** Returns a part of {@code range} outside of which the source has no row. It may be inverted. */
  default TimeRange narrowRange(TimeRange range) {
    return range;
  }
}
