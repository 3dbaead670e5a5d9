package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.ScanSource;
import com.caravel.adrollup.store.SealedRows;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.row.DigestAccumulator;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.ReplacedSeal;
import com.caravel.adrollup.store.version.StoreView;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The {@link SealedRows} of one view. */
final class ViewSealedRows implements SealedRows {
  private final StoreView view;
  private final ScanTranslator translator;
  private final KnownDigests knownDigests;

  ViewSealedRows(StoreView view, ScanTranslator translator, KnownDigests knownDigests) {
    this.knownDigests = knownDigests;
    this.view = view;
    this.translator = translator;
  }

  @Override
  public NavigableSet<Long> listDays() {
    return view.version().getContents().partitions().stream()
        .filter(this::hasRawRows)
        .map(Partition::getDayStartMs)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  @Override
  public RowDigest getSealDigest(long dayStartMs) {
    return Segment.computeRowDigest(listSealedSegments(dayStartMs));
  }

  @Override
  public NavigableMap<Long, RowDigest> computeAdvertiserDigests(long dayStartMs) {
    return knownDigests
        .takeSeal(getSealDigest(dayStartMs))
        .orElseGet(() -> readAdvertiserDigests(dayStartMs));
  }

  private NavigableMap<Long, RowDigest> readAdvertiserDigests(long dayStartMs) {
    NavigableMap<Long, RowDigest> digests = new TreeMap<>();
    for (Segment segment : listSealedSegments(dayStartMs)) {
      for (RowRun run :
          RowRun.selectRuns(segment.createRuns(null), id -> Sections.getEventWeight(id) != 0)) {
        DigestAccumulator accumulator = new DigestAccumulator();
        accumulator.addRuns(List.of(run));
        for (HourDigest hour : accumulator.getDigests()) {
          digests.merge(
              run.getAdvertiser(), new RowDigest(hour.rowCount(), hour.digest()), RowDigest::plus);
        }
      }
    }
    return digests;
  }

  @Override
  public boolean mayHaveUnsealedRows(long fromMs, long toMs) {
    for (List<Partition> day : view.version().getDays(fromMs, toMs).values()) {
      for (Partition partition : day) {
        if (!belongsToSeal(partition)) {
          return true;
        }
      }
    }
    return mayHaveUnflushedRows(fromMs, toMs);
  }

  @Override
  public boolean mayHaveUnflushedRows(long fromMs, long toMs) {
    for (MemtableView memtable : view.listMemtables()) {
      if (memtable.overlapsRange(fromMs, toMs)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public Set<Long> listUnsealedAdvertisers(long dayStartMs) {
    Set<Long> advertisers = new HashSet<>();
    ReadBuffers buffers = new ReadBuffers();
    for (Partition partition : view.version().getDay(dayStartMs)) {
      if (!belongsToSeal(partition)) {
        for (int code : Partition.listAdvertiserCodes(List.of(partition), buffers)) {
          advertisers.add(partition.getDictionary().getLong(Dimension.ADVERTISER, code));
        }
      }
    }
    return advertisers;
  }

  /**
   * A body that displaces a winner is flushed with that winner's superseded copy, which no merge
   * drops.
   */
  @Override
  public boolean mayRetractSealedRows(long dayStartMs) {
    return view.listMemtables().stream()
            .anyMatch(
                memtable -> memtable.overlapsRange(dayStartMs, Grain.DAY.getCellEnd(dayStartMs)))
        || view.version().getDay(dayStartMs).stream()
            .filter(partition -> !belongsToSeal(partition))
            .anyMatch(
                partition ->
                    partition.isSealed()
                        || partition.segments().stream()
                            .anyMatch(segment -> segment.getSavedTimeIndex().hasSupersededRows()));
  }

  @Override
  public long countUnsealedRows(long dayStartMs) {
    return Partition.countRows(
        view.version().getDay(dayStartMs).stream()
            .filter(partition -> !belongsToSeal(partition))
            .toList());
  }

  @Override
  public ScanSource selectSealedRows() {
    return new Selection(this::belongsToSeal, List.of());
  }

  @Override
  public ScanSource selectUnsealedRows() {
    return new Selection(partition -> !belongsToSeal(partition), view.listMemtables());
  }

  @Override
  public Optional<RowDigest> findPreviousSealDigest(long dayStartMs) {
    return listReplacedSeals(dayStartMs, dayStartMs + 1)
        .map(ReplacedSeal::getPreviousDigest)
        .findFirst();
  }

  @Override
  public ScanSource selectResealedRows() {
    return new ScanSource() {
      @Override
      public boolean hasArchivedRows(long fromMs, long toMs) {
        return false;
      }

      @Override
      public List<Scan> planScans(ScanRequest request) {
        return listReplacedSeals(request.fromMs(), request.toMs())
            .flatMap(
                seal ->
                    ScanPlanner.planScans(
                        view.withVersion(seal.getDifference()),
                        translator,
                        request,
                        _ -> true,
                        List.of())
                        .stream())
            .toList();
      }
    };
  }

  private Stream<ReplacedSeal> listReplacedSeals(long fromMs, long toMs) {
    Set<Long> days = view.version().getDays(fromMs, toMs).keySet();
    return view.version().getReplacedSeals().stream()
        .filter(seal -> days.contains(seal.getDayStartMs()));
  }

  private List<Segment> listSealedSegments(long dayStartMs) {
    List<Segment> segments = new ArrayList<>();
    for (Partition partition :
        view.version().getDays(dayStartMs, dayStartMs + 1).getOrDefault(dayStartMs, List.of())) {
      if (belongsToSeal(partition)) {
        segments.addAll(partition.segments());
      }
    }
    return segments;
  }

  private boolean belongsToSeal(Partition partition) {
    return partition.isCompleteSeal() && hasRawRows(partition);
  }

  private boolean hasRawRows(Partition partition) {
    return !partition.hasExpired()
        && partition.getDayStartMs() >= view.progress().retention().rawFloorMs();
  }

  /** The rows of some partitions and memtables. */
  private final class Selection implements ScanSource {
    private final Predicate<Partition> isSelected;
    private final List<MemtableView> memtables;

    Selection(Predicate<Partition> isSelected, List<MemtableView> memtables) {
      this.isSelected = isSelected;
      this.memtables = memtables;
    }

    @Override
    public boolean hasArchivedRows(long fromMs, long toMs) {
      return view.version().hasArchivedRows(fromMs, toMs)
          && view.version().getDays(fromMs, toMs).values().stream()
              .flatMap(List::stream)
              .anyMatch(partition -> isSelected.test(partition) && partition.hasArchivedRows());
    }

    @Override
    public List<Scan> planScans(ScanRequest request) {
      return ScanPlanner.planScans(view, translator, request, isSelected, memtables);
    }
  }
}
