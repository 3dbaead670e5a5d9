package com.caravel.adrollup.store.memtable;

import com.caravel.adrollup.store.row.Sections;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Lists each section's rows as runs of consecutive references in one chunk. All runs are appended
 * to one array and link to their section's previous run, so adding a chunk writes sequentially. For
 * one thread at a time.
 */
final class SectionRuns {
  /**
   * A run is its first reference, its row count, the offset of the section's previous run or -1,
   * and the section's index.
   */
  private static final int RUN_INTS = 4;

  /** A section's map entry and array elements. */
  private static final int SECTION_BYTES = 96;

  interface RunConsumer {
    /** Takes a run of the section that has sectionIndex in {@link View#listSections}. */
    void acceptRun(int sectionIndex, int firstReference, int rowCount);
  }

  /** The runs that existed at one moment. Immutable and thread-safe. */
  final class View {
    private final int[] visibleRuns = runs;
    private final int visibleRunsEnd = runsEnd;
    private final int[] visibleSectionIds = sectionIds;
    private final int[] visibleLastRuns = Arrays.copyOf(lastRuns, sectionCount);
    private final int[] visibleRowCounts = Arrays.copyOf(rowCounts, sectionCount);

    IntStream listSections() {
      return Arrays.stream(visibleSectionIds, 0, visibleLastRuns.length);
    }

    int countRows(int sectionId) {
      int index = indexesById.getOrDefault(sectionId, Integer.MAX_VALUE);
      return index < visibleRowCounts.length ? visibleRowCounts[index] : 0;
    }

    /** Passes the runs of a section that has rows to consumer, newest first. */
    void forEachRun(int sectionId, RunConsumer consumer) {
      forEachRun(sectionId, 0, countRows(sectionId), consumer);
    }

    /** Passes only the section's rows [startRow, endRow), which are numbered oldest first. */
    void forEachRun(int sectionId, int startRow, int endRow, RunConsumer consumer) {
      int index = indexesById.getOrDefault(sectionId, -1);
      int run = visibleLastRuns[index];
      for (int runEnd = visibleRowCounts[index]; runEnd > startRow; run = visibleRuns[run + 2]) {
        int runStart = runEnd - visibleRuns[run + 1];
        int firstRow = Math.max(startRow, runStart);
        int rowCount = Math.min(endRow, runEnd) - firstRow;
        if (rowCount > 0) {
          consumer.acceptRun(index, visibleRuns[run] + firstRow - runStart, rowCount);
        }
        runEnd = runStart;
      }
    }

    /** Passes the runs of all sections to consumer, in the order of their memory. */
    void forEachRun(RunConsumer consumer) {
      forEachRunBetween(0, countRuns(), consumer);
    }

    int countRuns() {
      return visibleRunsEnd / RUN_INTS;
    }

    /** Passes only the runs [startRun, endRun) in that order, which later views share. */
    void forEachRunBetween(int startRun, int endRun, RunConsumer consumer) {
      for (int run = startRun * RUN_INTS; run < endRun * RUN_INTS; run += RUN_INTS) {
        consumer.acceptRun(visibleRuns[run + 3], visibleRuns[run], visibleRuns[run + 1]);
      }
    }
  }

  private final Map<Integer, Integer> indexesById = new ConcurrentHashMap<>();

  /** The writer's faster copy of indexesById: each section's index plus 1, or 0. */
  private int[] indexTable = new int[0];

  private int[] sectionIds = new int[4];
  private int[] lastRuns = new int[4];
  private int[] rowCounts = new int[4];
  private int sectionCount;
  private int[] runs = new int[4 * RUN_INTS];
  private int runsEnd;

  /** The section of the last run, or -1 if that run is in a view and so cannot grow. */
  private int openSectionId = -1;

  private int openSectionIndex;
  private int nextReference;

  void addRow(int sectionId, int reference) {
    if (sectionId != openSectionId
        || reference != nextReference
        || Memtable.getChunkRow(reference) == 0) {
      startRun(sectionId, reference);
    }
    runs[runsEnd - RUN_INTS + 1]++;
    rowCounts[openSectionIndex]++;
    nextReference = reference + 1;
  }

  View createView() {
    openSectionId = -1;
    return new View();
  }

  long getHeapBytes() {
    return (long) Integer.BYTES * (runs.length + indexTable.length)
        + (long) SECTION_BYTES * sectionCount;
  }

  int getSectionCount() {
    return sectionCount;
  }

  private void startRun(int sectionId, int reference) {

    if (runsEnd == runs.length) {
      runs = Arrays.copyOf(runs, 2 * runsEnd);
    }
    openSectionId = sectionId;
    openSectionIndex = findOrAddSection(sectionId);
    runs[runsEnd] = reference;
    runs[runsEnd + 2] = lastRuns[openSectionIndex];
    runs[runsEnd + 3] = openSectionIndex;
    lastRuns[openSectionIndex] = runsEnd;
    runsEnd += RUN_INTS;
  }

  private int findOrAddSection(int sectionId) {
    if (Sections.isRetimed(sectionId) || Sections.isSuperseded(sectionId)) {
      // These ids are too large for indexTable.
      Integer index = indexesById.get(sectionId);
      return index == null ? addSection(sectionId) : index;
    }
    if (sectionId >= indexTable.length) {
      indexTable = Arrays.copyOf(indexTable, 2 * sectionId + 1);
    }
    if (indexTable[sectionId] == 0) {
      indexTable[sectionId] = addSection(sectionId) + 1;
    }
    return indexTable[sectionId] - 1;
  }

  private int addSection(int sectionId) {
    if (sectionCount == sectionIds.length) {
      sectionIds = Arrays.copyOf(sectionIds, 2 * sectionCount);
      lastRuns = Arrays.copyOf(lastRuns, 2 * sectionCount);
      rowCounts = Arrays.copyOf(rowCounts, 2 * sectionCount);
    }
    sectionIds[sectionCount] = sectionId;
    lastRuns[sectionCount] = -1;
    indexesById.put(sectionId, sectionCount);
    return sectionCount++;
  }
}
