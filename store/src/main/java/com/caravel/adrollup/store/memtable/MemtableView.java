package com.caravel.adrollup.store.memtable;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.row.SortedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that a {@link Memtable} had at one moment. Immutable and thread-safe. */
public final class MemtableView {
  private final Memtable memtable;
  private final RowBuffer[] chunks;
  private final MemtableSection[] sections;
  private final int[] sectionRowCounts;
  private final int idWordCount;
  private final long rowCount;
  private final long eventCount;

  MemtableView(
      Memtable memtable,
      RowBuffer[] chunks,
      MemtableSection[] sections,
      int[] sectionRowCounts,
      int idWordCount,
      long rowCount,
      long eventCount) {
    this.memtable = memtable;
    this.chunks = chunks;
    this.sections = sections;
    this.sectionRowCounts = sectionRowCounts;
    this.idWordCount = idWordCount;
    this.rowCount = rowCount;
    this.eventCount = eventCount;
  }

  public Memtable getMemtable() {
    return memtable;
  }

  public Dictionary getDictionary() {
    return memtable.getDictionary();
  }

  /** Returns the number of rows of all kinds. */
  public long getRowCount() {
    return rowCount;
  }

  /** Returns the number of live rows minus their retractions. */
  public long getEventCount() {
    return eventCount;
  }

  /** Adds to target the scans of the live and retracted rows that request selects. */
  public void planScans(ScanRequest request, List<Scan> target) {
    for (MemtableSection section : findSections(request.advertiser())) {
      if (Sections.getEventWeight(section.getSectionId()) != 0) {
        RowSelection selection =
            section.selectRows(
                sectionRowCounts[section.getIndex()], request.fromMs(), request.toMs(), null);
        if (selection.rowCount() > 0) {
          target.add(new MemtableScan(getDictionary(), chunks, section.getSectionId(), selection));
        }
      }
    }
  }

  /**
   * Sorts and returns the non-empty runs in [fromMs, toMs) of advertiser, or of all if it is null.
   */
  public List<RowRun> createRuns(@Nullable Long advertiser, long fromMs, long toMs) {
    List<RowRun> runs = new ArrayList<>();
    for (MemtableSection section : findSections(advertiser)) {
      long[] sortKeys = new long[sectionRowCounts[section.getIndex()]];
      RowSelection selection = section.selectRows(sortKeys.length, fromMs, toMs, sortKeys);
      if (selection.rowCount() > 0) {
        KeySorter.sortRows(sortKeys, selection.references(), 0, selection.rowCount());
        SortedRows rows =
            new SortedMemtableRows(
                getDictionary(), chunks, idWordCount, sortKeys, selection.references());
        runs.add(new RowRun(rows, section.getSectionId(), 0, selection.rowCount()));
      }
    }
    return runs;
  }

  private List<MemtableSection> findSections(@Nullable Long advertiser) {
    if (advertiser == null) {
      return Arrays.asList(sections).subList(0, sectionRowCounts.length);
    }
    int advertiserCode = getDictionary().findValueCode(Dimension.ADVERTISER, advertiser);
    List<MemtableSection> found = new ArrayList<>();
    for (int sectionId : Sections.listSections(advertiserCode).toArray()) {
      MemtableSection section = memtable.findSection(sectionId);
      if (section != null && section.getIndex() < sectionRowCounts.length) {
        found.add(section);
      }
    }
    return found;
  }
}
