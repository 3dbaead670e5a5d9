package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.batch.EventBatchBuilder;
import com.caravel.adrollup.store.ExportRequest;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.RowExport;
import com.caravel.adrollup.store.RowFilter;
import com.caravel.adrollup.store.RowHashes;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.BlockPool;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowCodec;
import com.caravel.adrollup.store.row.RowDifference;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.StoreView;
import com.caravel.adrollup.store.version.Version;
import com.caravel.adrollup.transport.MemoryBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Exports the rows of a view by merging its segments and memtables, one day at a time. */
final class ViewExport implements RowExport {
  /** The direct memory above which the overlay is replaced before the next block. */
  private static final long MAX_REUSED_OVERLAY_BYTES =
      Math.min(64 << 20, MemoryBudget.getRemainderBytes() / 20);

  private static final long MAX_BATCH_BYTES = 12 << 20;
  private static final int MAX_FILTERED_BLOCK_COUNT = 128;

  private final Version version;
  private final Retention retention;
  private final ExportRequest request;
  private final BodySelection selection;
  private final @Nullable RowFilter filter;
  private final List<RowRun> memtableRuns = new ArrayList<>();
  private final EventBatchBuilder builder = new EventBatchBuilder();

  /** The current day's runs of the advertisers that are not started yet. */
  private final SequencedMap<Long, List<RowRun>> runsByAdvertiser;

  /** The remaining runs of the current advertiser. */
  private Iterator<List<RowRun>> windows = Collections.emptyIterator();

  /** Whether the rows are read only for their hashes. */
  private boolean needsOnlyHashes;

  private BlockPool blocks = new BlockPool(1);
  private RowBuffer block = new RowBuffer(1, 0);
  private long nextDayFromMs;
  private @Nullable AdvertiserRows current;
  private @Nullable CodedRowFilter codedFilter;
  private @Nullable Dictionary overlay;

  private record AdvertiserRows(
      long advertiser, Dictionary baseDictionary, RowDifference rows, boolean isHashed) {}

  ViewExport(
      StoreView view, ExportRequest request, BodySelection selection, @Nullable RowFilter filter) {
    this(view, request, selection, filter, new TreeMap<>());
  }

  private ViewExport(
      StoreView view,
      ExportRequest request,
      BodySelection selection,
      @Nullable RowFilter filter,
      SequencedMap<Long, List<RowRun>> runsByAdvertiser) {
    this.runsByAdvertiser = runsByAdvertiser;
    this.filter = filter;
    this.request = request;
    this.selection = selection;
    version = view.version();
    retention = view.progress().retention();
    nextDayFromMs = Math.max(request.fromMs(), retention.rawFloorMs());
    view.listMemtables()
        .forEach(
            memtable ->
                memtableRuns.addAll(
                    memtable.createRuns(request.advertiser(), request.fromMs(), request.toMs())));
  }

  @Override
  public @Nullable EventBatch readBatch(int maxRowCount) {
    builder.clear();
    for (int blockCount = 0;
        builder.getRowCount() < maxRowCount && builder.getByteCount() < MAX_BATCH_BYTES;
        blockCount++) {
      if (filter != null && blockCount == MAX_FILTERED_BLOCK_COUNT) {
        return builder.build();
      }
      AdvertiserRows source =
          readBlock(Math.min(Table.BLOCK_ROW_COUNT, maxRowCount - builder.getRowCount()));
      if (source == null) {
        break;
      }
      addBlock(source);
    }
    return builder.getRowCount() == 0 ? null : builder.build();
  }

  /** Visits advertisers in the order of their sections, so that every file is read sequentially. */
  static void visitHashes(
      StoreView view, ExportRequest request, BodySelection selection, Consumer<RowHashes> visitor) {
    ViewExport export = new ViewExport(view, request, selection, null, new LinkedHashMap<>());
    export.needsOnlyHashes = true;
    BlockHashes hashes = new BlockHashes();
    for (AdvertiserRows source = export.readBlock(Table.BLOCK_ROW_COUNT);
        source != null;
        source = export.readBlock(Table.BLOCK_ROW_COUNT)) {
      if (source.isHashed()) {
        hashes.copyHashes(export.block, source.advertiser());
      } else {
        hashes.hashRows(export.block, source.advertiser(), source.rows().getDictionary());
      }
      visitor.accept(hashes);
    }
  }

  /** Reads the next rows into block, and returns their source, which is null after the last row. */
  private @Nullable AdvertiserRows readBlock(int maxRowCount) {
    while (current == null || !readRows(current, maxRowCount)) {
      if (!startNextWindow()) {
        return null;
      }
    }
    return current;
  }

  private boolean readRows(AdvertiserRows source, int maxRowCount) {
    Dictionary dictionary = source.rows().getDictionary();
    if (dictionary == overlay && dictionary.getMemoryBytes() > MAX_REUSED_OVERLAY_BYTES) {
      overlay = source.baseDictionary().createOverlay();
      source.rows().setDictionary(overlay);
    }
    return source.rows().readRows(block, maxRowCount);
  }

  private void addBlock(AdvertiserRows source) {

    if (filter != null
        && (codedFilter == null || codedFilter.getDictionary() != source.rows().getDictionary())) {
      codedFilter = new CodedRowFilter(filter, source.rows().getDictionary());
    }

    for (int row = 0; row < block.getRowCount(); row++) {
      if (RowCodec.isInHashRange(block, row, source.advertiser(), request.hashRange())
          && (codedFilter == null || codedFilter.acceptsRow(block, row, source.advertiser()))) {
        RowCodec.decodeRow(block, row, source.rows().getDictionary(), builder);
      }
    }
  }

  private boolean startNextWindow() {
    while (!windows.hasNext()) {
      if (!runsByAdvertiser.isEmpty()) {
        windows = selection.selectWindows(runsByAdvertiser.pollFirstEntry().getValue());
      } else if (!loadNextDay()) {
        return false;
      }
    }
    List<RowRun> runs = windows.next();
    long advertiser = runs.getFirst().getAdvertiser();
    Dictionary baseDictionary = selectBaseDictionary(runs);
    boolean isHashed =
        needsOnlyHashes
            && runs.stream().anyMatch(run -> run.source().getDictionary() != baseDictionary);
    if (isHashed) {
      runs =
          runs.stream()
              .map(
                  run ->
                      new RowRun(
                          new HashedRows(run.source(), advertiser, baseDictionary),
                          run.sectionId(),
                          run.startRow(),
                          run.endRow()))
              .toList();
    }
    Dictionary dictionary = selectDictionary(runs, baseDictionary);
    List<RowRun> retractions = RowRun.selectRuns(runs, Sections::isRetraction);
    List<RowRun> rows = RowRun.selectRuns(runs, id -> !Sections.isRetraction(id));
    int idWordCount = RowRun.getMaxIdWordCount(runs);
    if (idWordCount > blocks.getIdWordCount()) {
      blocks = new BlockPool(idWordCount);
      block = new RowBuffer(idWordCount, 0);
    }
    current =
        new AdvertiserRows(
            advertiser,
            baseDictionary,
            new RowDifference(
                rows,
                retractions,
                RowDifference.Part.ALL,
                advertiser,
                dictionary,
                blocks,
                /* ordersBodies= */ false),
            isHashed);
    return true;
  }

  /** Returns the dictionary that has the most rows of runs. */
  private static Dictionary selectBaseDictionary(List<RowRun> runs) {
    Map<Dictionary, Long> rowCounts = new LinkedHashMap<>();
    runs.forEach(
        run -> rowCounts.merge(run.source().getDictionary(), (long) run.getRowCount(), Long::sum));
    return Collections.max(rowCounts.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  /** Returns a dictionary for all of runs that keeps the codes of baseDictionary. */
  private Dictionary selectDictionary(List<RowRun> runs, Dictionary baseDictionary) {
    if (runs.stream().allMatch(run -> run.source().getDictionary() == baseDictionary)) {
      return baseDictionary;
    }
    if (overlay == null || !overlay.keepsCodesOf(baseDictionary)) {
      overlay = baseDictionary.createOverlay();
    }
    return overlay;
  }

  /** Collects the runs of the next day that may have rows; returns false if there is none. */
  private boolean loadNextDay() {
    NavigableMap<Long, List<Partition>> days = version.getDays(nextDayFromMs, request.toMs());
    long segmentFromMs = days.isEmpty() ? Long.MAX_VALUE : Math.max(nextDayFromMs, days.firstKey());
    long fromMs = Math.min(segmentFromMs, RowRun.findFirstTimeMs(memtableRuns, nextDayFromMs));
    if (fromMs >= request.toMs()) {
      return false;
    }
    nextDayFromMs = Math.min(request.toMs(), Grain.DAY.getCellEnd(fromMs));
    List<RowRun> runs = new ArrayList<>(memtableRuns);
    version
        .findSegments(fromMs, nextDayFromMs)
        .forEach(segment -> runs.addAll(segment.createRuns(request.advertiser())));
    runs.sort(Comparator.comparingInt(RowRun::sectionId));
    for (RowRun run : RowRun.sliceRuns(runs, fromMs, nextDayFromMs)) {
      for (RowRun part : filter == null ? List.of(run) : narrowRun(run, filter)) {
        runsByAdvertiser.computeIfAbsent(run.getAdvertiser(), _ -> new ArrayList<>()).add(part);
      }
    }
    runsByAdvertiser.keySet().removeAll(retention.purgedAdvertisers());
    return true;
  }

  private static List<RowRun> narrowRun(RowRun run, RowFilter filter) {
    long advertiser = run.getAdvertiser();
    long[] timesMs = filter.getTimesMs(advertiser);
    return timesMs != null
        ? run.selectTimes(timesMs)
        : RowRun.sliceRuns(List.of(run), filter.getStartTimeMs(advertiser), Long.MAX_VALUE);
  }
}
