package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.Translation;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.SavedTimeIndex;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.TableScan;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.StoreView;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Selects the scans of one request of one advertiser on either side of a cutoff of saving. */
final class CutoffPlanner {
  private final StoreView view;
  private final ScanTranslator translator;
  private final ScanRequest request;
  private final long advertiser;
  private final LongUnaryOperator cutoffsByDay;
  private final ReadBuffers buffers = new ReadBuffers();

  /** The raw scans that this planner has selected, with the codes of their own dictionaries. */
  private final List<Scan> scans = new ArrayList<>();

  /** One section's rows in the request's range, and those of them saved from the cutoff on. */
  private record DividedScan(Segment segment, int sectionId, TableScan scan, BitSet laterRows) {
    BitSet selectEarlierRows() {
      BitSet rows = laterRows.get(0, scan.getRowCount());
      rows.flip(0, scan.getRowCount());
      return rows;
    }
  }

  CutoffPlanner(
      StoreView view,
      ScanTranslator translator,
      ScanRequest request,
      LongUnaryOperator cutoffsByDay) {
    this.view = view;
    this.translator = translator;
    this.request = request;
    this.cutoffsByDay = cutoffsByDay;
    advertiser = Objects.requireNonNull(request.advertiser(), "request.advertiser");
  }

  /** Implements {@link SavedRows#selectLaterWinners}. Call one of the two plan methods, once. */
  List<Scan> planLaterWinners() {
    Set<Partition> wholePartitions = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Partition partition : listPartitions()) {
      if (planPartition(partition)) {
        wholePartitions.add(partition);
      }
    }
    subtractUnflushedRows(Sections::listWinnerSections);
    List<Scan> result =
        ScanPlanner.planScans(
            view, translator, request, wholePartitions::contains, view.listMemtables());
    result.addAll(translateScans());
    return result;
  }

  /** Implements {@link SavedRows#selectSupersededBodies}. */
  List<Scan> planSupersededBodies() {
    for (Segment segment : Partition.listSegments(listPartitions())) {
      SavedTimeIndex index = segment.getSavedTimeIndex();
      if (index.hasSupersededRows() && index.hasEarlierRows(getCutoffMs(segment))) {
        for (DividedScan divided : divideSections(segment, Sections::listSupersededSections)) {
          TableScan scan = divided.scan();
          BitSet rows = divided.selectEarlierRows();
          rows.andNot(
              index.selectSupersededVoids(
                  scan.getFirstRow(), scan.getFirstRow() + scan.getRowCount()));
          SelectedScan.addScan(scan, rows, !scan.isRetraction(), scans);
        }
      }
    }
    subtractUnflushedRows(Sections::listSupersededSections);
    return translateScans();
  }

  private List<Partition> listPartitions() {
    List<Partition> partitions = new ArrayList<>();
    view.version().getDays(request.fromMs(), request.toMs()).values().forEach(partitions::addAll);
    return partitions;
  }

  /**
   * Adds either the partition's later rows, or the negation of its earlier ones if those are fewer.
   *
   * @return whether it added the negation, so that the whole partition must be read too
   */
  private boolean planPartition(Partition partition) {
    boolean hasEarlierRows = false;
    boolean hasLaterRows = false;
    for (Segment segment : partition.segments()) {
      long cutoffMs = getCutoffMs(segment);
      hasEarlierRows |= segment.getSavedTimeIndex().hasEarlierRows(cutoffMs);
      hasLaterRows |= segment.getSavedTimeIndex().hasLaterRows(cutoffMs);
    }
    if (!hasEarlierRows || !hasLaterRows) {
      return hasLaterRows;
    }
    // A report never reads retimed rows, which cancel in each segment. A cutoff can divide a pair.
    List<DividedScan> parts = new ArrayList<>();
    partition
        .segments()
        .forEach(segment -> parts.addAll(divideSections(segment, Sections::listWinnerSections)));
    long laterCount = parts.stream().mapToLong(part -> part.laterRows().cardinality()).sum();
    long totalCount = parts.stream().mapToLong(part -> part.scan().getRowCount()).sum();
    boolean subtracts =
        partition.hasCube()
            && request.detail() != ScanRequest.Detail.EVENTS
            && totalCount < 2 * laterCount;
    for (DividedScan part : parts) {
      Scan rollup = subtracts ? null : findRollup(part);
      if (rollup == null) {
        SelectedScan.addScan(
            part.scan(),
            subtracts ? part.selectEarlierRows() : part.laterRows(),
            part.scan().isRetraction() != subtracts,
            scans);
      } else if (rollup.getRowCount() > 0) {
        scans.add(rollup);
      }
    }
    return subtracts;
  }

  /** Returns the sums of the later rows of {@code part}, if reports share them. */
  private @Nullable Scan findRollup(DividedScan part) {
    if (part.scan().isRetraction() || part.laterRows().cardinality() < LaterRollups.MIN_ROW_COUNT) {
      return null;
    }
    return LaterRollups.INSTANCE.findRows(
        part.segment(),
        part.sectionId(),
        getCutoffMs(part.segment()),
        request,
        () -> {
          DividedScan whole =
              divideSection(
                      part.segment(),
                      part.sectionId(),
                      part.segment().getMetadata().minTimeMs(),
                      part.segment().getMetadata().maxTimeMs() + 1)
                  .orElseThrow();
          List<Scan> selected = new ArrayList<>();
          SelectedScan.addScan(
              whole.scan(), whole.laterRows(), /* isRetraction= */ false, selected);
          return selected.getFirst();
        });
  }

  private List<DividedScan> divideSections(Segment segment, IntFunction<IntStream> sectionLister) {
    List<DividedScan> parts = new ArrayList<>();
    listSections(segment.getDictionary(), sectionLister)
        .forEach(
            id ->
                divideSection(segment, id, request.fromMs(), request.toMs()).ifPresent(parts::add));
    return parts;
  }

  private Optional<DividedScan> divideSection(
      Segment segment, int sectionId, long fromMs, long toMs) {
    List<TableScan> found = new ArrayList<>(1);
    segment.addScan(buffers, sectionId, advertiser, fromMs, toMs, found);
    if (found.isEmpty()) {
      return Optional.empty();
    }
    TableScan scan = found.getFirst();
    BitSet laterRows =
        segment
            .getSavedTimeIndex()
            .selectLaterRows(
                getCutoffMs(segment), scan.getFirstRow(), scan.getFirstRow() + scan.getRowCount());
    return Optional.of(new DividedScan(segment, sectionId, scan, laterRows));
  }

  private void subtractUnflushedRows(IntFunction<IntStream> sectionLister) {
    for (MemtableView memtable : view.listMemtables()) {
      if (!memtable.overlapsRange(request.fromMs(), request.toMs())) {
        continue;
      }
      int[] sectionIds = listSections(memtable.getDictionary(), sectionLister).toArray();
      long endMs = Math.min(request.toMs(), memtable.getMaxTimeMs() + 1);
      for (long fromMs = Math.max(request.fromMs(), memtable.getMinTimeMs()); fromMs < endMs; ) {
        long toMs = Math.min(endMs, Grain.DAY.getCellEnd(fromMs));
        long cutoffMs = cutoffsByDay.applyAsLong(Grain.DAY.getCellStart(fromMs));
        for (int sectionId : sectionIds) {
          memtable.subtractEarlierRows(sectionId, fromMs, toMs, cutoffMs, scans);
        }
        fromMs = toMs;
      }
    }
  }

  private long getCutoffMs(Segment segment) {
    return cutoffsByDay.applyAsLong(Grain.DAY.getCellStart(segment.getMetadata().minTimeMs()));
  }

  private IntStream listSections(Dictionary dictionary, IntFunction<IntStream> sectionLister) {
    int advertiserCode = dictionary.findValueCode(Dimension.ADVERTISER, advertiser);
    return advertiserCode < 0 || view.progress().retention().isPurged(advertiser)
        ? IntStream.empty()
        : sectionLister.apply(advertiserCode);
  }

  private List<Scan> translateScans() {
    Function<StoreDictionary, Optional<Translation>> translations =
        translator.prepareRequest(request);
    scans.replaceAll(
        scan ->
            translations
                .apply(scan.getDictionary())
                .<Scan>map(translation -> new TranslatedScan(scan, translation))
                .orElse(scan));
    return scans;
  }
}
