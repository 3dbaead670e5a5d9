package com.caravel.adrollup.store.read;

import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.SavedTimeScan;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.row.DigestAccumulator;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.SegmentMetadata;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.StoreView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Takes each segment's digests from its footer, as if all its rows had one assumed time of saving,
 * and hashes only the rows on the other side of a cutoff. A segment that was saved entirely before
 * both cutoffs is not read.
 */
final class ViewSavedTimeScan implements SavedTimeScan {
  private static final int ROWS_PER_STEP = 1 << 18;

  private static final class HourSums {
    final Set<Long> advertisers = new HashSet<>();
    long previousDigest;
    long nextDigest;
  }

  /** Unless comparesTimes, the run's rows are known to be on the same sides as assumedSavedAtMs. */
  private record PendingRun(RowRun run, long assumedSavedAtMs, boolean comparesTimes) {}

  private final Retention retention;
  private final long previousCutoffMs;
  private final long nextCutoffMs;
  private final long maxComparedRows;
  private final Deque<Runnable> pendingSources = new ArrayDeque<>();
  private final Deque<PendingRun> pendingRuns = new ArrayDeque<>();
  private final Map<Long, HourSums> sumsByHour = new HashMap<>();
  private final long[] eventTimesMs = new long[Table.BLOCK_ROW_COUNT];
  private final long[] savedTimesMs = new long[Table.BLOCK_ROW_COUNT];
  private long estimatedRowCount;
  private boolean readsArchive;

  ViewSavedTimeScan(
      StoreView view, long previousCutoffMs, long nextCutoffMs, long maxComparedRows) {
    retention = view.progress().retention();
    this.previousCutoffMs = previousCutoffMs;
    this.nextCutoffMs = nextCutoffMs;
    this.maxComparedRows = maxComparedRows;
    for (List<Partition> day :
        view.version().getDays(retention.rawFloorMs(), Long.MAX_VALUE).values()) {
      for (Partition partition : day) {
        boolean mayHavePurgedRows = partition.purgedCount() < retention.purgedAdvertisers().size();
        partition.segments().forEach(segment -> planSegment(segment, mayHavePurgedRows));
      }
    }
    for (MemtableView memtable : view.listMemtables()) {
      estimatedRowCount += memtable.getRowCount();
      pendingSources.add(() -> openMemtable(memtable));
    }
  }

  @Override
  public long estimateRowCount() {
    return estimatedRowCount;
  }

  @Override
  public boolean readsArchive() {
    return readsArchive;
  }

  @Override
  public boolean scanNextRows() {
    for (int rowCount = 0; rowCount < ROWS_PER_STEP; rowCount += Table.BLOCK_ROW_COUNT) {
      if (!pendingRuns.isEmpty()) {
        rowCount += scanRun(pendingRuns.remove());
      } else if (!pendingSources.isEmpty()) {
        pendingSources.remove().run();
      } else {
        return false;
      }
    }
    return true;
  }

  @Override
  public Map<Long, Hour> getHours() {
    Map<Long, Hour> hours = new HashMap<>();
    sumsByHour.forEach(
        (hourStartMs, sums) ->
            hours.put(
                hourStartMs, new Hour(sums.previousDigest, sums.nextDigest, sums.advertisers)));
    return hours;
  }

  private void planSegment(Segment segment, boolean mayHavePurgedRows) {
    SegmentMetadata metadata = segment.getMetadata();
    // Dividing a large sealed day at an old cursor's cutoff would exceed the query timeout.
    long minSavedAtMs =
        metadata.rows().rowCount() > maxComparedRows && metadata.maxSavedAtMs() < nextCutoffMs
            ? metadata.maxSavedAtMs()
            : metadata.minSavedAtMs();
    boolean spansCutoff =
        roundDownToCutoff(minSavedAtMs) != roundDownToCutoff(metadata.maxSavedAtMs());
    boolean readsRows = spansCutoff || metadata.maxSavedAtMs() >= previousCutoffMs;
    estimatedRowCount += spansCutoff ? metadata.rows().rowCount() : 0;
    readsArchive |= segment.isArchived() && (readsRows || mayHavePurgedRows);
    // Most events are saved right after their event time.
    long assumedSavedAtMs =
        Math.max(
            minSavedAtMs,
            Math.min(metadata.maxSavedAtMs(), (metadata.minTimeMs() + metadata.maxTimeMs()) / 2));
    pendingSources.add(
        () -> {
          addDigests(metadata.digests(), assumedSavedAtMs, 1);
          addDigests(metadata.supersededAdjustments(), assumedSavedAtMs, 1);
          if (readsRows || mayHavePurgedRows) {
            segment
                .createRuns(null)
                .forEach(
                    run -> pendingRuns.add(new PendingRun(run, assumedSavedAtMs, spansCutoff)));
          }
        });
  }

  private void openMemtable(MemtableView memtable) {
    memtable
        .createRuns(null, retention.rawFloorMs(), Long.MAX_VALUE)
        .forEach(run -> pendingRuns.add(new PendingRun(run, Long.MAX_VALUE, true)));
  }

  /** Scans the first rows of a run, queues the rest, and returns the number of rows read. */
  private int scanRun(PendingRun pending) {
    RowRun run = pending.run();
    boolean isPurged = retention.isPurged(run.getAdvertiser());
    if (!isPurged && !pending.comparesTimes()) {
      if (pending.assumedSavedAtMs() >= previousCutoffMs) {
        addAllHours(run);
      }
      return 0;
    }
    RowRun head =
        sliceRun(run, run.startRow(), run.startRow() + Math.min(run.getRowCount(), ROWS_PER_STEP));
    if (head.endRow() < run.endRow()) {
      pendingRuns.addFirst(
          new PendingRun(
              sliceRun(run, head.endRow(), run.endRow()),
              pending.assumedSavedAtMs(),
              pending.comparesTimes()));
    }
    if (isPurged) {
      moveDigests(List.of(head), pending.assumedSavedAtMs(), Long.MAX_VALUE);
    } else {
      compareTimes(head, pending.assumedSavedAtMs());
    }
    return head.getRowCount();
  }

  private void addAllHours(RowRun run) {
    for (int row = run.startRow(); row < run.endRow(); ) {
      long timeMs = run.source().readTimeMs(row);
      getSums(timeMs).advertisers.add(run.getAdvertiser());
      row = run.source().findRow(row, run.endRow(), Grain.HOUR.getCellEnd(timeMs));
    }
  }

  private void compareTimes(RowRun run, long assumedSavedAtMs) {
    long assumedCutoffMs = roundDownToCutoff(assumedSavedAtMs);
    Map<Long, List<RowRun>> runsByCutoff = new HashMap<>();
    long listedUntilMs = Long.MIN_VALUE;
    for (int firstRow = run.startRow(); firstRow < run.endRow(); ) {
      int count =
          Math.min(
              Table.BLOCK_ROW_COUNT - firstRow % Table.BLOCK_ROW_COUNT, run.endRow() - firstRow);
      run.source().readTimes(firstRow, count, eventTimesMs, savedTimesMs);
      for (int index = 0; index < count; index++) {
        if (eventTimesMs[index] >= listedUntilMs && savedTimesMs[index] >= previousCutoffMs) {
          getSums(eventTimesMs[index]).advertisers.add(run.getAdvertiser());
          listedUntilMs = Grain.HOUR.getCellEnd(eventTimesMs[index]);
        }
      }
      for (int start = 0, end = 0; start < count; start = end) {
        long cutoffMs = roundDownToCutoff(savedTimesMs[start]);
        while (end < count && roundDownToCutoff(savedTimesMs[end]) == cutoffMs) {
          end++;
        }
        if (cutoffMs != assumedCutoffMs) {
          runsByCutoff
              .computeIfAbsent(cutoffMs, _ -> new ArrayList<>())
              .add(sliceRun(run, firstRow + start, firstRow + end));
        }
      }
      firstRow += count;
    }
    runsByCutoff.forEach((savedAtMs, runs) -> moveDigests(runs, assumedSavedAtMs, savedAtMs));
  }

  /** Returns the earliest time that is on the same side of each cutoff as savedAtMs. */
  private long roundDownToCutoff(long savedAtMs) {
    return Math.max(
        savedAtMs >= previousCutoffMs ? previousCutoffMs : Long.MIN_VALUE,
        savedAtMs >= nextCutoffMs ? nextCutoffMs : Long.MIN_VALUE);
  }

  private void moveDigests(List<RowRun> runs, long assumedSavedAtMs, long actualSavedAtMs) {
    DigestAccumulator digests = new DigestAccumulator();
    digests.addRuns(runs);
    addDigests(digests.getDigests(), assumedSavedAtMs, -1);
    addDigests(digests.getDigests(), actualSavedAtMs, 1);
  }

  private void addDigests(List<HourDigest> digests, long savedAtMs, int weight) {
    for (HourDigest digest : digests) {
      HourSums sums = getSums(digest.hourStartMs());
      sums.previousDigest += savedAtMs < previousCutoffMs ? weight * digest.digest() : 0;
      sums.nextDigest += savedAtMs < nextCutoffMs ? weight * digest.digest() : 0;
    }
  }

  private HourSums getSums(long timeMs) {
    return sumsByHour.computeIfAbsent(Grain.HOUR.getCellStart(timeMs), _ -> new HourSums());
  }

  /**
   * The slice hashes as winners do, so a correction leaves the digest of older bodies unchanged.
   */
  private static RowRun sliceRun(RowRun run, int startRow, int endRow) {
    return new RowRun(
        run.source(), Sections.clearSupersededFlag(run.sectionId()), startRow, endRow);
  }
}
