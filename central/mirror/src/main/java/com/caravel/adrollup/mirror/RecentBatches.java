package com.caravel.adrollup.mirror;

import com.caravel.adrollup.log.LogRecord;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import java.util.List;

/**
 * Finds the part of a backlog that was saved in the last seconds, such as between the end of a cut
 * and the first inventory, or during a change of mirror. Inventories have no append times, so a
 * batch counts as recent until a later one of its stream has turned out to be old. A wrong clock
 * changes only the order of fetches. Not thread-safe.
 */
final class RecentBatches {
  private static final long MAX_AGE_MS = 10_000;

  private Coverage oldBatches = Coverage.EMPTY;

  /** Returns the batches of candidates that may be recent. */
  Coverage selectRecent(Coverage candidates) {
    return candidates.difference(oldBatches);
  }

  /** Returns the offset after the last of records that is old at wallTimeMs, or 0. */
  static long findRecentOffset(List<LogRecord> records, long wallTimeMs) {
    return records.reversed().stream()
        .filter(record -> wallTimeMs - record.getAppendTimeMs() > MAX_AGE_MS)
        .mapToLong(record -> record.getOffset() + 1)
        .findFirst()
        .orElse(0);
  }

  /** Records that the batches of stream before recentOffset are old. */
  void recordAges(StreamId stream, long recentOffset) {
    oldBatches = oldBatches.union(new BatchRun(stream, 0, recentOffset).toCoverage());
  }

  void clear() {
    oldBatches = Coverage.EMPTY;
  }
}
