package com.caravel.adrollup.store.read;

import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SavedRange;
import com.caravel.adrollup.store.SavedRows;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.ScanSource;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.SavedTimeIndex;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.StoreView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link SavedRows} of one view. */
record ViewSavedRows(StoreView view, ScanTranslator translator, KnownDigests knownDigests)
    implements SavedRows {
  @Override
  public long findMinSavedAtMs(long dayStartMs) {
    return listSegments(dayStartMs).stream()
        .mapToLong(segment -> segment.getMetadata().minSavedAtMs())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  @Override
  public long computeChecksum(long dayStartMs, long cutoffMs) {
    long checksum = 0;
    for (Segment segment : listSegments(dayStartMs)) {
      checksum += segment.getSavedTimeIndex().computeChecksum(cutoffMs);
    }
    return checksum;
  }

  @Override
  public boolean hasUnflushedBodies(@Nullable Long advertiser, long dayStartMs, long cutoffMs) {
    long checksum = 0;
    for (MemtableView memtable : view.listMemtables()) {
      checksum +=
          memtable.computeChecksum(
              advertiser, dayStartMs, Grain.DAY.getCellEnd(dayStartMs), cutoffMs);
    }
    return checksum != 0;
  }

  @Override
  public List<RangeDigests> computeDigests(long dayStartMs, long[] cutoffsMs) {
    return knownDigests
        .getPeriods()
        .takeRanges(dayStartMs, cutoffsMs)
        .filter(
            ranges ->
                ranges.stream().mapToLong(RangeDigests::checksum).sum()
                    == computeChecksum(dayStartMs, cutoffsMs[cutoffsMs.length - 1])
                        - computeChecksum(dayStartMs, cutoffsMs[0]))
        .orElseGet(() -> readDigests(dayStartMs, cutoffsMs));
  }

  private List<RangeDigests> readDigests(long dayStartMs, long[] cutoffsMs) {
    int rangeCount = cutoffsMs.length - 1;
    SavedRange whole = new SavedRange(cutoffsMs[0], cutoffsMs[rangeCount]);
    long[] checksums = new long[rangeCount];
    List<NavigableMap<Long, RowDigest>> digests =
        Stream.<NavigableMap<Long, RowDigest>>generate(TreeMap::new).limit(rangeCount).toList();
    for (Segment segment : listSegments(dayStartMs)) {
      SavedTimeIndex index = segment.getSavedTimeIndex();
      if (index.hasLaterRows(whole.fromMs()) && index.hasEarlierRows(whole.toMs())) {
        for (RowRun run : segment.createRuns(null)) {
          addRun(
              run,
              index.selectRows(whole, run.startRow(), run.endRow()),
              cutoffsMs,
              checksums,
              digests);
        }
      }
    }
    return IntStream.range(0, rangeCount)
        .mapToObj(range -> new RangeDigests(checksums[range], digests.get(range)))
        .toList();
  }

  @Override
  public long countUndividedRows(long dayStartMs, long cutoffMs) {
    long count = 0;
    for (Segment segment : listSegments(dayStartMs)) {
      count +=
          segment.getSavedTimeIndex().isDivided(cutoffMs)
              ? 0
              : segment.getMetadata().rows().rowCount();
    }
    return count;
  }

  @Override
  public long countDividedRows(long dayStartMs, long cutoffMs) {
    long count = 0;
    for (Partition partition : view.version().getDay(dayStartMs)) {
      long laterCount = 0;
      long totalCount = 0;
      for (Segment segment : partition.hasCube() ? partition.segments() : List.<Segment>of()) {
        laterCount += segment.getSavedTimeIndex().countLaterRows(cutoffMs);
        totalCount += segment.getMetadata().rows().rowCount();
      }
      count += Math.min(laterCount, totalCount - laterCount);
    }
    return count;
  }

  @Override
  public ScanSource selectBodies(SavedRange range) {
    return new Selection(view, request -> BodyPlanner.planScans(view.version(), request, range));
  }

  @Override
  public ScanSource selectLaterWinners(LongUnaryOperator cutoffsByDay) {
    return new Selection(
        view,
        request -> new CutoffPlanner(view, translator, request, cutoffsByDay).planLaterWinners());
  }

  @Override
  public boolean mayHaveSupersededBodies(long advertiser, long dayStartMs) {
    ReadBuffers buffers = new ReadBuffers();
    for (Segment segment : listSegments(dayStartMs)) {
      if (segment.getSavedTimeIndex().hasSupersededRows()
          && segment.createRuns(advertiser, buffers).stream()
              .anyMatch(run -> Sections.isSuperseded(run.sectionId()))) {
        return true;
      }
    }
    return view.listMemtables().stream()
        .anyMatch(memtable -> memtable.hasSupersededRows(advertiser));
  }

  @Override
  public ScanSource selectSupersededBodies(long cutoffMs) {
    return new Selection(
        view,
        request ->
            new CutoffPlanner(view, translator, request, _ -> cutoffMs).planSupersededBodies());
  }

  private static void addRun(
      RowRun run,
      BitSet selectedRows,
      long[] cutoffsMs,
      long[] checksums,
      List<NavigableMap<Long, RowDigest>> digests) {
    int weight = Sections.getRowWeight(run.sectionId());
    long[] rowCounts = new long[checksums.length];
    long[] sums = new long[checksums.length];
    SavedTimeIndex.visitRows(
        run,
        selectedRows,
        run.startRow(),
        (_, block, row, term) -> {
          int index = Arrays.binarySearch(cutoffsMs, block.getSavedAtMs(row));
          int range = index >= 0 ? index : -index - 2;
          checksums[range] += weight * term;
          if (!block.isVoid(row)) {
            rowCounts[range] += weight;
            sums[range] += weight * term;
          }
        });
    for (int range = 0; range < checksums.length; range++) {
      if (rowCounts[range] != 0) {
        digests
            .get(range)
            .merge(
                run.getAdvertiser(),
                new RowDigest(rowCounts[range], sums[range]),
                (first, second) ->
                    first.plus(second).equals(RowDigest.EMPTY) ? null : first.plus(second));
      }
    }
  }

  private List<Segment> listSegments(long dayStartMs) {
    List<Segment> segments = new ArrayList<>();
    for (List<Partition> day : view.version().getDays(dayStartMs, dayStartMs + 1).values()) {
      day.forEach(partition -> segments.addAll(partition.segments()));
    }
    return segments;
  }

  private record Selection(StoreView view, Function<ScanRequest, List<Scan>> planner)
      implements ScanSource {
    @Override
    public boolean hasArchivedRows(long fromMs, long toMs) {
      return view.version().hasArchivedRows(fromMs, toMs);
    }

    @Override
    public List<Scan> planScans(ScanRequest request) {
      return planner.apply(request);
    }
  }
}
