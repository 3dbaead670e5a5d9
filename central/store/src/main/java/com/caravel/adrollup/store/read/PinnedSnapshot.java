package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.store.AddedRows;
import com.caravel.adrollup.store.BodyProbes;
import com.caravel.adrollup.store.DifferenceExport;
import com.caravel.adrollup.store.ExportRequest;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.RollupSet;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.RowExport;
import com.caravel.adrollup.store.RowFilter;
import com.caravel.adrollup.store.RowHashes;
import com.caravel.adrollup.store.RowSummary;
import com.caravel.adrollup.store.SavedRows;
import com.caravel.adrollup.store.SavedTimeScan;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.SealedRows;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.StoreSnapshot.Reader;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.row.DigestAccumulator;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.Progress;
import com.caravel.adrollup.store.version.StoreView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A {@link StoreSnapshot} that owns one reference to its view's version. */
public final class PinnedSnapshot implements StoreSnapshot {
  private final StoreView view;
  private final ScanTranslator translator;
  private final KnownDigests knownDigests;
  private final Memory memory;
  private final AtomicBoolean closed = new AtomicBoolean();
  private final ToLongBiFunction<String, Long> watermarkLimiter;
  private final Map<String, Long> watermarksMs;

  /** The store's count of the memtables that a snapshot pins. */
  public interface Memory {
    boolean hasMemtables();

    /** Returns whether the budget lets the snapshot keep its memtables for any time. */
    boolean tryRetain();

    /** Implements {@link StoreSnapshot#retainRevocably}. */
    void setRevocation(Runnable revocation);

    /** Pins a retained snapshot that is at least as recent, after a flush. */
    CompletableFuture<PinnedSnapshot> pinReplacement();

    void release();
  }

  private static final Memory NO_MEMTABLES =
      new Memory() {
        @Override
        public boolean hasMemtables() {
          return false;
        }

        @Override
        public boolean tryRetain() {
          return true;
        }

        @Override
        public void setRevocation(Runnable revocation) {}

        @Override
        public CompletableFuture<PinnedSnapshot> pinReplacement() {
          throw new IllegalStateException("A snapshot without memtables needs no replacement");
        }

        @Override
        public void release() {}
      };

  public PinnedSnapshot(
      StoreView view, ScanTranslator translator, KnownDigests knownDigests, Memory memory) {
    this(view, translator, knownDigests, memory, (_, timeMs) -> timeMs);
  }

  private PinnedSnapshot(
      StoreView view,
      ScanTranslator translator,
      KnownDigests knownDigests,
      Memory memory,
      ToLongBiFunction<String, Long> watermarkLimiter) {
    this.memory = memory;
    this.view = view;
    this.translator = translator;
    this.knownDigests = knownDigests;
    this.watermarkLimiter = watermarkLimiter;
    Map<String, Long> limitedMs = new TreeMap<>(view.progress().watermarksMs());
    limitedMs.replaceAll(watermarkLimiter::applyAsLong);
    watermarksMs = Collections.unmodifiableMap(limitedMs);
  }

  /** Returns a snapshot that takes over this one, and whose watermarks are results of limiter. */
  public PinnedSnapshot limitWatermarks(ToLongBiFunction<String, Long> limiter) {
    return new PinnedSnapshot(view, translator, knownDigests, memory, limiter);
  }

  public Memory getMemory() {
    return memory;
  }

  @Override
  public CompletableFuture<StoreSnapshot> retainFor(Reader reader) {
    if (!memory.hasMemtables() || (reader == Reader.INTERACTIVE && memory.tryRetain())) {
      return CompletableFuture.completedFuture(this);
    }
    close();
    return memory
        .pinReplacement()
        .thenApply(replacement -> replacement.limitWatermarks(watermarkLimiter));
  }

  @Override
  public void retainRevocably(Runnable revocation) {
    memory.setRevocation(revocation);
  }

  @Override
  public Retention getRetention() {
    return view.progress().retention();
  }

  @Override
  public boolean hasArchivedRows(long fromMs, long toMs) {
    return view.version().hasArchivedRows(fromMs, toMs);
  }

  @Override
  public Coverage getCoverage() {
    return view.progress().coverage();
  }

  @Override
  public Map<String, Long> getWatermarksMs() {
    return watermarksMs;
  }

  @Override
  public List<Scan> planScans(ScanRequest request) {
    return ScanPlanner.planScans(view, translator, request);
  }

  @Override
  public List<Runnable> listPreparations(ScanRequest request) {
    return new AdvertiserTotals(request, new ReadBuffers()).listPreparations(view);
  }

  @Override
  public SealedRows getSealedRows() {
    return new ViewSealedRows(view, translator, knownDigests);
  }

  @Override
  public SavedRows getSavedRows() {
    return new ViewSavedRows(view, translator, knownDigests);
  }

  @Override
  public StoreSnapshot pinFlushedRows() {
    view.version().retain();
    Progress durable = view.version().getContents().progress();
    return new PinnedSnapshot(
        view.withoutMemtables()
            .withProgress(durable.union(new Progress(Coverage.EMPTY, Map.of(), getRetention()))),
        new ScanTranslator(null, (_, _) -> {}),
        knownDigests,
        NO_MEMTABLES,
        watermarkLimiter);
  }

  @Override
  public List<HourDigest> computeHourDigests(long fromMs, long toMs) {
    long startMs = Math.max(fromMs, getRetention().rawFloorMs());
    DigestAccumulator digests = Segment.sumDigests(view.version().findSegments(startMs, toMs));
    view.listMemtables().stream()
        .filter(memtable -> memtable.overlapsRange(startMs, toMs))
        .forEach(memtable -> memtable.addDigests(digests));
    digests.subtractRuns(RowRun.sliceRuns(listPurgedRuns(startMs, toMs), startMs, toMs));
    return digests.getDigests().stream()
        .filter(digest -> digest.hourStartMs() >= startMs && digest.hourStartMs() < toMs)
        .toList();
  }

  @Override
  public void visitHashes(ExportRequest request, Consumer<RowHashes> visitor) {
    ViewExport.visitHashes(view, request, BodySelection.WINNERS, visitor);
  }

  @Override
  public void visitSupersededHashes(ExportRequest request, Consumer<RowHashes> visitor) {
    ViewExport.visitHashes(view, request, BodySelection.SUPERSEDED, visitor);
  }

  @Override
  public Map<String, List<HourDigest>> listSegmentDigests(long fromMs, long toMs) {
    return view.version().findSegments(fromMs, toMs).stream()
        .collect(
            Collectors.toMap(
                segment -> segment.getFile().getEntry().name(),
                segment -> segment.getMetadata().digests(),
                (first, _) -> first));
  }

  @Override
  public @Nullable AddedRows recountAddedRows(long fromMs, long toMs, Set<String> verifiedFiles) {
    return AddedRowRecount.recountRows(view, fromMs, toMs, verifiedFiles);
  }

  @Override
  public long findAddedRangeStartMs(long hourStartMs, Set<String> verifiedFiles) {
    return AddedRange.findStartMs(view.version(), hourStartMs, verifiedFiles);
  }

  @Override
  public RowDigest computeSegmentDigest(long fromMs, long toMs, Set<String> fileNames) {
    DigestAccumulator digests = new DigestAccumulator();
    for (Segment segment : view.version().findSegments(fromMs, toMs)) {
      if (fileNames.contains(segment.getFile().getEntry().name())) {
        digests.addRuns(RowRun.sliceRuns(segment.createRuns(null), fromMs, toMs));
      }
    }
    return digests.sumHours();
  }

  @Override
  public long[] findAbsentBodies(List<BodyProbes> probes) {
    return BodyLookup.findAbsentBodies(view, probes);
  }

  @Override
  public List<RollupSet> listRollupSets(long dayStartMs, Set<String> skippedFiles) {
    return RollupSets.listRollupSets(view, dayStartMs, skippedFiles);
  }

  @Override
  public Set<String> listRollupFiles(long fromMs, long toMs) {
    return RollupSets.listRollupFiles(view, fromMs, toMs);
  }

  @Override
  public RowExport exportRows(ExportRequest request, @Nullable RowFilter filter) {
    return new ViewExport(view, request, BodySelection.WINNERS, filter);
  }

  @Override
  public RowExport exportAllBodies(ExportRequest request) {
    return new ViewExport(view, request, BodySelection.ALL, null);
  }

  @Override
  public RowExport exportHistories(ExportRequest request, @Nullable RowFilter filter) {
    return new ViewExport(view, request, BodySelection.HISTORIES, filter);
  }

  @Override
  public SavedTimeScan scanSavedTimes(
      long previousCutoffMs, long nextCutoffMs, long maxComparedRows) {
    return new ViewSavedTimeScan(view, previousCutoffMs, nextCutoffMs, maxComparedRows);
  }

  @Override
  public Set<Long> listAdvertisers(long fromMs, long toMs) {
    Set<Long> advertisers = new HashSet<>();
    ReadBuffers buffers = new ReadBuffers();
    for (Segment segment : view.version().findSegments(fromMs, toMs)) {
      segment
          .listSections(buffers)
          .forEach(id -> advertisers.add(Sections.getAdvertiser(segment.getDictionary(), id)));
    }
    for (MemtableView memtable : view.listMemtables()) {
      memtable.createRuns(null, fromMs, toMs).forEach(run -> advertisers.add(run.getAdvertiser()));
    }
    return advertisers;
  }

  private List<StoreDictionary> listDictionaries() {
    List<StoreDictionary> dictionaries = new ArrayList<>();
    view.version()
        .getContents()
        .dictionaries()
        .forEach(file -> dictionaries.add(file.dictionary()));
    view.listMemtables().forEach(memtable -> dictionaries.add(memtable.getDictionary()));
    return dictionaries;
  }

  @Override
  public long computeAdvertiserChecksum() {
    // Dictionaries only grow, so an instance and its value count determine its advertisers.
    return listDictionaries().stream()
        .mapToLong(
            dictionary ->
                (1L + System.identityHashCode(dictionary))
                    * dictionary.getValueCount(Dimension.ADVERTISER))
        .sum();
  }

  @Override
  public Set<Long> listKnownAdvertisers() {
    Set<Long> advertisers = new HashSet<>();
    for (StoreDictionary dictionary : listDictionaries()) {
      for (int code = 0; code < dictionary.getValueCount(Dimension.ADVERTISER); code++) {
        advertisers.add(dictionary.getLong(Dimension.ADVERTISER, code));
      }
    }
    return advertisers;
  }

  @Override
  public Set<Long> listFlushedDays() {
    return view.version().getDays(getRetention().rollupFloorMs(), Long.MAX_VALUE).keySet();
  }

  @Override
  public Set<Long> listDaysBefore(long toMs) {
    DigestAccumulator digests = new DigestAccumulator();
    view.listMemtables().forEach(memtable -> memtable.addDigests(digests));
    Set<Long> days = new HashSet<>(listFlushedDays());
    digests.getDigests().forEach(digest -> days.add(Grain.DAY.getCellStart(digest.hourStartMs())));
    days.removeIf(day -> day >= toMs);
    return days;
  }

  @Override
  public Set<Long> listDaysExcept(Set<Long> excludedDays) {
    boolean excludesUnflushedRows =
        view.listMemtables().stream()
            .filter(memtable -> memtable.getRowCount() > 0)
            .flatMapToLong(
                memtable ->
                    LongStream.iterate(
                        Grain.DAY.getCellStart(memtable.getMinTimeMs()),
                        day -> memtable.overlapsRange(day, Long.MAX_VALUE),
                        day -> day + Duration.ofDays(1).toMillis()))
            .allMatch(excludedDays::contains);
    Set<Long> days =
        new HashSet<>(excludesUnflushedRows ? listFlushedDays() : listDaysBefore(Long.MAX_VALUE));
    days.removeAll(excludedDays);
    return days;
  }

  @Override
  public RowSummary summarizeRows(RowSummary.Buckets buckets) {
    return RowSummarizer.summarizeRows(view, buckets);
  }

  @Override
  public DifferenceExport exportDifference(RowSummary other, HashRange range) {
    return new ViewDifference(view, other, range);
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      view.version().release();
      translator.close();
      memory.release();
    }
  }

  /** Returns the rows of purged advertisers that compaction has not removed yet. */
  private List<RowRun> listPurgedRuns(long fromMs, long toMs) {
    var purged = getRetention().purgedAdvertisers();
    List<Segment> segments =
        Partition.listSegments(
            view.version().getDays(fromMs, toMs).values().stream()
                .flatMap(List::stream)
                .filter(partition -> partition.purgedCount() < purged.size())
                .toList());
    List<RowRun> runs = new ArrayList<>();
    for (long advertiser : purged) {
      segments.forEach(segment -> runs.addAll(segment.createRuns(advertiser)));
      view.listMemtables()
          .forEach(memtable -> runs.addAll(memtable.createRuns(advertiser, fromMs, toMs)));
    }
    return runs;
  }
}
