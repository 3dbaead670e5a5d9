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

  /** Learns from records, which are consecutive and were fetched at wallTimeMs. */
  void recordAges(StreamId stream, List<LogRecord> records, long wallTimeMs) {
    records.reversed().stream()
        .filter(record -> wallTimeMs - record.getAppendTimeMs() > MAX_AGE_MS)
        .findFirst()
        .ifPresent(
            record ->
                oldBatches =
                    oldBatches.union(new BatchRun(stream, 0, record.getOffset() + 1).toCoverage()));
  }

  void clear() {
    oldBatches = Coverage.EMPTY;
  }
}
