package com.caravel.adrollup.store.fold;

import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.row.KeySorter;
import com.caravel.adrollup.store.segment.FilterProbes;
import com.caravel.adrollup.store.segment.Segment;
import java.util.Arrays;

/**
 * Finds the segments that may have the identities of a chunk's rows. It sorts the rows by time, so
 * a segment costs only the rows in its range. Not thread-safe.
 */
final class FilterSearch {
  private final DaySegments days;
  private final FilterProbes probes = new FilterProbes();

  // The chunk's rows that may have a stored copy, in the order of their times.
  private int[] rows = {};
  private long[] timesMs = {};
  private long[] hashes = {};

  FilterSearch(DaySegments days) {
    this.days = days;
  }

  /** Adds the pending lookups of chunk. */
  void searchSegments(PreparedChunk chunk) {
    int rowCount = selectRows(chunk);
    KeySorter.sortRows(timesMs, rows, 0, rowCount);
    for (int index = 0; index < rowCount; index++) {
      hashes[index] = chunk.hashes[rows[index]];
    }
    probes.setProbes(timesMs, hashes, rowCount);
    for (int start = 0; start < rowCount; ) {
      DaySegments.Day day = days.getDay(timesMs[start]);
      for (int index = 0; index < day.segments().size(); index++) {
        while (start < rowCount && timesMs[start] < day.minTimesMs()[index]) {
          start++;
        }
        if (start < rowCount && timesMs[start] <= day.maxTimesMs()[index]) {
          searchSegment(day.segments().get(index), start, chunk);
        }
      }
      while (start < rowCount && timesMs[start] < day.endMs()) {
        start++;
      }
    }
  }

  /** Selects all rows but the fresh ones, which follow the segments of the chunk's last day. */
  private int selectRows(PreparedChunk chunk) {
    int rowCount = chunk.hashes.length;
    if (rows.length < rowCount) {
      rows = new int[rowCount];
      timesMs = new long[rowCount];
      hashes = new long[rowCount];
    }
    long lastTimeMs = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      lastTimeMs = Math.max(lastTimeMs, chunk.getTimeMs(row));
    }
    long maxTimeMs =
        Math.max(Grain.DAY.getCellStart(lastTimeMs) - 1, days.getDay(lastTimeMs).maxTimeMs());
    int selectedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (chunk.getTimeMs(row) <= maxTimeMs) {
        timesMs[selectedCount] = chunk.getTimeMs(row);
        rows[selectedCount++] = row;
      }
    }
    return selectedCount;
  }

  /** Tests the rows from start on, which is the first that is not before the segment's times. */
  private void searchSegment(Segment segment, int start, PreparedChunk chunk) {
    int[] candidates =
        probes.findCandidates(
            segment.getFilter(),
            start,
            segment.getMetadata().maxTimeMs() + 1,
            probe -> segment.mayHaveAdvertiser(chunk.advertisers[rows[probe]]));
    if (candidates.length > 0) {
      Arrays.setAll(candidates, index -> rows[candidates[index]]);
      chunk.pendingLookups.add(new SegmentLookups.Candidates(chunk, segment, candidates));
    }
  }
}
