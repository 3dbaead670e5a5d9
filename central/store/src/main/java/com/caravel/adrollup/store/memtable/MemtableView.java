package com.caravel.adrollup.store.memtable;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.SavedRange;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.BodyHasher;
import com.caravel.adrollup.store.row.DigestAccumulator;
import com.caravel.adrollup.store.row.KeySorter;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.SectionSums;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.row.SortedRows;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The rows that a {@link Memtable} had at one moment. Immutable and thread-safe. */
public final class MemtableView {
  /** The counts of all rows, and inclusive bounds of their times. */
  record Totals(int chunkCount, long rowCount, long eventCount, long minTimeMs, long maxTimeMs) {}

  /** What the widest rows need, and a bit for the code of each type that rows may have. */
  record Layout(int idWordCount, DeclaredColumns declaredColumns, int typeMask) {}

  private final Memtable memtable;
  private final RowBuffer[] chunks;
  private final LongBuffer[] chunkKeys;
  private final SectionRuns.View sections;
  private final Layout layout;
  private final Totals totals;

  MemtableView(
      Memtable memtable,
      RowBuffer[] chunks,
      LongBuffer[] chunkKeys,
      SectionRuns.View sections,
      Layout layout,
      Totals totals) {
    this.memtable = memtable;
    this.chunks = chunks;
    this.chunkKeys = chunkKeys;
    this.sections = sections;
    this.layout = layout;
    this.totals = totals;
  }

  /** Returns false if no row has a time in [fromMs, toMs). */
  public boolean overlapsRange(long fromMs, long toMs) {
    return totals.minTimeMs() < toMs && totals.maxTimeMs() >= fromMs;
  }

  /** Returns the earliest time of a row. There must be one. */
  public long getMinTimeMs() {
    return totals.minTimeMs();
  }

  /** Returns the latest time of a row. There must be one. */
  public long getMaxTimeMs() {
    return totals.maxTimeMs();
  }

  public Memtable getMemtable() {
    return memtable;
  }

  public Dictionary getDictionary() {
    return memtable.getDictionary();
  }

  /** Returns the number of rows of all kinds. */
  public long getRowCount() {
    return totals.rowCount();
  }

  /** Returns the number of live rows minus their retractions. */
  public long getEventCount() {
    return totals.eventCount();
  }

  /** Adds to target the scans of the live and retracted rows that request selects. */
  public void planScans(ScanRequest request, List<Scan> target) {
    for (int sectionId : findSections(request.advertiser(), request.fromMs(), request.toMs())) {
      if (Sections.getEventWeight(sectionId) != 0) {
        SectionRollupCache.Prefix prefix =
            Sections.isRetraction(sectionId)
                ? null
                : memtable.getRollups().findPrefix(describeSection(sectionId), request);
        if (prefix != null && prefix.rollup().getRowCount() > 0) {
          target.add(prefix.rollup());
        }
        Scan rawRows =
            scanRows(
                sectionId,
                prefix == null ? 0 : prefix.sourceRowCount(),
                sections.countRows(sectionId),
                request.fromMs(),
                request.toMs());
        if (rawRows.getRowCount() > 0) {
          target.add(rawRows);
        }
      }
    }
  }

  /** Returns sums that add up to the rows in [fromMs, toMs), unless one exceeds 64 bits. */
  public Optional<List<SectionSums>> sumSections(long fromMs, long toMs) {
    return memtable.getRunSums().listSums(describeRuns(), fromMs, toMs);
  }

  /** Returns tasks after which {@link #sumSections} of whole UTC days reads few rows. */
  public List<Runnable> listSumPreparations() {
    return memtable.getRunSums().listPreparations(describeRuns());
  }

  private RunSums.Rows describeRuns() {
    int amountCount = Measure.BUILT_IN_AMOUNT_COUNT + layout.declaredColumns().amountCount();
    return new RunSums.Rows(chunks, sections, amountCount);
  }

  private SectionRollupCache.Section describeSection(int sectionId) {
    return new SectionRollupCache.Section(
        sectionId,
        sections.countRows(sectionId),
        Measure.BUILT_IN_AMOUNT_COUNT + layout.declaredColumns().amountCount(),
        totals.rowCount(),
        (startRow, endRow) ->
            scanRows(sectionId, startRow, endRow, Long.MIN_VALUE, Long.MAX_VALUE));
  }

  private Scan scanRows(int sectionId, int startRow, int endRow, long fromMs, long toMs) {
    RowSelection selection = new RowSelection(fromMs, toMs, endRow - startRow, false);
    if (endRow >= SectionRowCache.MIN_ROW_COUNT) {
      selection.addRows(
          memtable.getSectionRows().getRows(sections, chunkKeys, sectionId, endRow),
          startRow,
          endRow);
    } else {
      sections.forEachRun(
          sectionId,
          startRow,
          endRow,
          (_, reference, count) -> selection.addRun(chunkKeys, reference, count));
    }
    return new MemtableScan(getDictionary(), chunks, layout.typeMask(), sectionId, selection);
  }

  /**
   * Sorts and returns the non-empty runs in [fromMs, toMs) of advertiser, or of all if it is null.
   */
  public List<RowRun> createRuns(@Nullable Long advertiser, long fromMs, long toMs) {
    int[] sectionIds = findSections(advertiser, fromMs, toMs);
    RowSelection[] selections = new RowSelection[sectionIds.length];
    if (advertiser != null) {
      Arrays.setAll(selections, index -> selectRows(sectionIds[index], fromMs, toMs));
    } else if (sectionIds.length > 0) {
      // One sequential pass avoids the dependent cache misses of following each section's links.
      Arrays.setAll(
          selections,
          index -> new RowSelection(fromMs, toMs, sections.countRows(sectionIds[index]), true));
      sections.forEachRun(
          (index, reference, count) -> selections[index].addRun(chunkKeys, reference, count));
    }
    List<RowRun> runs = new ArrayList<>();
    for (int index = 0; index < sectionIds.length; index++) {
      if (selections[index].getRowCount() > 0) {
        runs.add(sortRows(sectionIds[index], selections[index]));
      }
    }
    return runs;
  }

  /** Adds all rows to digests, with the weights of their sections. */
  public void addDigests(DigestAccumulator digests) {
    addDigests(digests, SavedRange.SEALED);
  }

  /** Adds the rows that {@link #selectRuns} keeps for {@code saved}. */
  public void addDigests(DigestAccumulator digests, SavedRange saved) {
    int[] sectionIds = sections.listSections().toArray();
    sections.forEachRun(
        (sectionIndex, reference, count) -> {
          LongBuffer keys = chunkKeys[reference >>> Memtable.CHUNK_ROW_BITS];
          RowBuffer rows = Memtable.getChunk(chunks, reference);
          int firstRow = Memtable.getChunkRow(reference);
          for (int row = firstRow; row < firstRow + count; row++) {
            if (isSelected(saved, sectionIds[sectionIndex], rows.getSavedAtMs(row))) {
              digests.addRow(
                  keys.get(row) >> RowBuffer.KEY_HASH_BITS,
                  keys.get(keys.capacity() / 2 + row),
                  rows.getSavedAtMs(row),
                  sectionIds[sectionIndex]);
            }
          }
        });
  }

  /** Returns the times of saving of every {@code step}-th row. */
  public long[] sampleSavedTimes(int step) {
    LongStream.Builder timesMs = LongStream.builder();
    int row = 0;
    for (int chunk = 0; chunk < totals.chunkCount(); row -= chunks[chunk++].getRowCount()) {
      for (; row < chunks[chunk].getRowCount(); row += step) {
        timesMs.add(chunks[chunk].getSavedAtMs(row));
      }
    }
    return timesMs.build().toArray();
  }

  /** Returns the non-empty parts in {@code saved} of the result of {@link #createRuns}. */
  public static List<RowRun> selectRuns(List<RowRun> runs, SavedRange saved) {
    return runs.stream()
        .map(
            run ->
                ((SortedMemtableRows) run.source())
                    .selectRun(
                        run.sectionId(),
                        run.endRow(),
                        savedAtMs -> isSelected(saved, run.sectionId(), savedAtMs)))
        .filter(run -> run.getRowCount() > 0)
        .toList();
  }

  /**
   * Only live rows are divided, and all others belong to the first range. A retraction thus stays
   * with the row that replaces it, so retimed rows cancel, and no segment or merge is empty.
   */
  private static boolean isSelected(SavedRange saved, int sectionId, long savedAtMs) {
    boolean isLive = sectionId == Sections.getLiveSection(Sections.getAdvertiserCode(sectionId));
    long timeMs = isLive ? savedAtMs : SavedRange.START_MS;
    return timeMs >= saved.fromMs() && timeMs < saved.toMs();
  }

  public boolean hasSupersededRows(long advertiser) {
    return Arrays.stream(findSections(advertiser, Long.MIN_VALUE, Long.MAX_VALUE))
        .anyMatch(Sections::isSuperseded);
  }

  /**
   * Returns what the rows of advertiser, or of all, in [fromMs, toMs) would add to {@link
   * com.caravel.adrollup.store.SavedRows#computeChecksum}.
   */
  public long computeChecksum(@Nullable Long advertiser, long fromMs, long toMs, long cutoffMs) {
    if (!mayHaveEarlierRows(cutoffMs)) {
      return 0;
    }
    long[] sum = {0};
    for (int sectionId : findSections(advertiser, fromMs, toMs)) {
      visitEarlierRows(
          sectionId,
          fromMs,
          toMs,
          cutoffMs,
          (reference, rows, row) ->
              sum[0] +=
                  Sections.getRowWeight(sectionId)
                      * BodyHasher.computeDigestTerm(
                          Memtable.getBodyHash(chunkKeys, reference),
                          rows.getSavedAtMs(row),
                          false));
    }
    return sum[0];
  }

  /**
   * Adds to target the negation of a section's rows in [fromMs, toMs) that were saved before
   * cutoffMs and are not void.
   */
  public void subtractEarlierRows(
      int sectionId, long fromMs, long toMs, long cutoffMs, List<Scan> target) {
    RowSelection selection = new RowSelection(fromMs, toMs, 0, false);
    visitEarlierRows(
        sectionId,
        fromMs,
        toMs,
        cutoffMs,
        (reference, rows, row) -> {
          if (!rows.isVoid(row)) {
            selection.addRow(reference, rows.getTimeMs(row));
          }
        });
    if (selection.getRowCount() > 0) {
      target.add(
          new MemtableScan(
              getDictionary(),
              chunks,
              layout.typeMask(),
              Sections.negateSection(sectionId),
              selection));
    }
  }

  private boolean mayHaveEarlierRows(long cutoffMs) {
    return memtable.getSavedTimes().mayHaveEarlierRows(chunks, totals.chunkCount(), cutoffMs);
  }

  private interface RowVisitor {
    void visitRow(int reference, RowBuffer chunk, int chunkRow);
  }

  private void visitEarlierRows(
      int sectionId, long fromMs, long toMs, long cutoffMs, RowVisitor visitor) {
    if (sections.countRows(sectionId) == 0 || !mayHaveEarlierRows(cutoffMs)) {
      return;
    }
    long[] minTimesMs = memtable.getSavedTimes().getMinTimesMs(chunks, totals.chunkCount());
    sections.forEachRun(
        sectionId,
        (_, firstReference, count) -> {
          if (minTimesMs[firstReference >>> Memtable.CHUNK_ROW_BITS] < cutoffMs) {
            RowBuffer rows = Memtable.getChunk(chunks, firstReference);
            for (int reference = firstReference; reference < firstReference + count; reference++) {
              int row = Memtable.getChunkRow(reference);
              if (rows.getSavedAtMs(row) < cutoffMs
                  && rows.getTimeMs(row) >= fromMs
                  && rows.getTimeMs(row) < toMs) {
                visitor.visitRow(reference, rows, row);
              }
            }
          }
        });
  }

  private RowRun sortRows(int sectionId, RowSelection selection) {
    long[] sortKeys = selection.getSortKeys();
    int[] references = selection.getReferences();
    KeySorter.sortRows(sortKeys, references, 0, selection.getRowCount());
    if (Sections.isSuperseded(sectionId)) {
      sortBodies(sortKeys, references, selection.getRowCount());
    }
    SortedRows rows = new SortedMemtableRows(getDictionary(), chunks, layout, sortKeys, references);
    return new RowRun(rows, sectionId, 0, selection.getRowCount());
  }

  /** Orders the references of each sort key by body hash. */
  private void sortBodies(long[] sortKeys, int[] references, int rowCount) {
    long[] bodyHashes = new long[rowCount];
    for (int start = 0, end = 0; start < rowCount; start = end) {
      for (; end < rowCount && sortKeys[end] == sortKeys[start]; end++) {
        bodyHashes[end] = Memtable.getBodyHash(chunkKeys, references[end]);
      }
      KeySorter.sortRows(bodyHashes, references, start, end);
    }
  }

  private RowSelection selectRows(int sectionId, long fromMs, long toMs) {
    RowSelection selection = new RowSelection(fromMs, toMs, sections.countRows(sectionId), true);
    sections.forEachRun(
        sectionId, (_, reference, count) -> selection.addRun(chunkKeys, reference, count));
    return selection;
  }

  private int[] findSections(@Nullable Long advertiser, long fromMs, long toMs) {
    if (!overlapsRange(fromMs, toMs)) {
      return new int[0];
    }
    return advertiser == null
        ? sections.listSections().toArray()
        : Sections.listSections(getDictionary().findValueCode(Dimension.ADVERTISER, advertiser))
            .filter(sectionId -> sections.countRows(sectionId) > 0)
            .toArray();
  }
}
