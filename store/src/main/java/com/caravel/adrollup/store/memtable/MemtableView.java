package com.caravel.adrollup.store.memtable;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.KeySorter;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.row.SortedRows;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that a {@link Memtable} had at one moment. Immutable and thread-safe. */
public final class MemtableView {
  /** The counts of all rows, and inclusive bounds of their times. */
  record Totals(long rowCount, long eventCount, long minTimeMs, long maxTimeMs) {}

  private final Memtable memtable;
  private final RowBuffer[] chunks;
  private final LongBuffer[] chunkKeys;
  private final SectionRuns.View sections;
  private final int idWordCount;
  private final Totals totals;

  MemtableView(
      Memtable memtable,
      RowBuffer[] chunks,
      LongBuffer[] chunkKeys,
      SectionRuns.View sections,
      int idWordCount,
      Totals totals) {
    this.memtable = memtable;
    this.chunks = chunks;
    this.chunkKeys = chunkKeys;
    this.sections = sections;
    this.idWordCount = idWordCount;
    this.totals = totals;
  }

  /** Returns false if no row has a time in [fromMs, toMs). */
  public boolean overlapsRange(long fromMs, long toMs) {
    return totals.minTimeMs() < toMs && totals.maxTimeMs() >= fromMs;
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
        RowSelection selection = selectRows(sectionId, request.fromMs(), request.toMs(), null);
        if (selection.getRowCount() > 0) {
          target.add(new MemtableScan(getDictionary(), chunks, sectionId, selection));
        }
      }
    }
  }

  /**
   * Sorts and returns the non-empty runs in [fromMs, toMs) of advertiser, or of all if it is null.
   */
  public List<RowRun> createRuns(@Nullable Long advertiser, long fromMs, long toMs) {
    List<RowRun> runs = new ArrayList<>();
    for (int sectionId : findSections(advertiser, fromMs, toMs)) {
      long[] sortKeys = new long[sections.countRows(sectionId)];
      RowSelection selection = selectRows(sectionId, fromMs, toMs, sortKeys);
      if (selection.getRowCount() > 0) {
        KeySorter.sortRows(sortKeys, selection.getReferences(), 0, selection.getRowCount());
        SortedRows rows =
            new SortedMemtableRows(
                getDictionary(), chunks, idWordCount, sortKeys, selection.getReferences());
        runs.add(new RowRun(rows, sectionId, 0, selection.getRowCount()));
      }
    }
    return runs;
  }

  private RowSelection selectRows(
      int sectionId, long fromMs, long toMs, long @Nullable [] sortKeys) {
    RowSelection selection =
        new RowSelection(fromMs, toMs, sections.countRows(sectionId), sortKeys);
    sections.forEachRun(
        sectionId,
        (reference, count) ->
            selection.addRun(chunkKeys[reference >>> Memtable.CHUNK_ROW_BITS], reference, count));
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
