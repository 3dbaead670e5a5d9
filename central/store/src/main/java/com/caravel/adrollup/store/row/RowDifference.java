package com.caravel.adrollup.store.row;

import com.caravel.adrollup.store.dictionary.Dictionary;
import java.util.List;

/**
 * Streams, in sort key order, the rows of one advertiser's runs that remain after each row of a
 * second set of runs has cancelled one equal row. This applies retractions, and holds only the rows
 * of one sort key. Not thread-safe.
 */
public final class RowDifference {
  /**
   * A part of the result. A row is paired if a subtracted row that cancels nothing differs from it
   * only in the time of saving.
   */
  public enum Part {
    ALL,
    PAIRED,
    UNPAIRED
  }

  private final RunMerger rows;
  private final RunMerger subtractedRows;
  private final Part part;

  // The rows of one sort key, and the result's rows of that key which are not read yet.
  private final RowBuffer keyRows;
  private final RowBuffer subtractedKeyRows;
  private final RowBuffer pendingRows;
  private boolean foundPairs;

  /** Streams part of runs minus subtractedRuns, with the codes of dictionary. */
  public RowDifference(
      List<RowRun> runs,
      List<RowRun> subtractedRuns,
      Part part,
      long advertiser,
      Dictionary dictionary,
      int idWordCount) {
    rows = new RunMerger(runs, advertiser, dictionary, idWordCount);
    subtractedRows = new RunMerger(subtractedRuns, advertiser, dictionary, idWordCount);
    this.part = part;
    keyRows = new RowBuffer(idWordCount, 0);
    subtractedKeyRows = new RowBuffer(idWordCount, 0);
    pendingRows = new RowBuffer(idWordCount, 0);
  }

  /**
   * Replaces the contents of target by up to maxRowCount rows; returns false after the last row.
   */
  public boolean readRows(RowBuffer target, int maxRowCount) {
    target.setRowCount(0);
    while (target.getRowCount() < maxRowCount
        && (pendingRows.getRowCount() > 0 || rows.hasRows())) {
      if (pendingRows.getRowCount() > 0) {
        target.appendRows(pendingRows, 0, 1);
        pendingRows.removeRow(0);
      } else if (rows.peekKey() < subtractedRows.peekKey()) {
        keyRows.setRowCount(0);
        rows.transferRows(
            part == Part.PAIRED ? keyRows : target,
            maxRowCount - target.getRowCount(),
            subtractedRows.peekKey());
      } else {
        subtractKey(subtractedRows.peekKey());
      }
    }
    return target.getRowCount() > 0;
  }

  /** Returns whether a part other than ALL has met a paired row so far. */
  public boolean hasFoundPairs() {
    return foundPairs;
  }

  private void subtractKey(long key) {
    readKey(rows, key, keyRows);
    readKey(subtractedRows, key, subtractedKeyRows);
    for (int row = keyRows.getRowCount() - 1; row >= 0; row--) {
      if (removeSubtractedRow(row, /* comparesSavedTimes= */ true)) {
        keyRows.removeRow(row);
      }
    }
    for (int row = 0; row < keyRows.getRowCount(); row++) {
      if (part == Part.ALL
          || removeSubtractedRow(row, /* comparesSavedTimes= */ false) == (part == Part.PAIRED)) {
        pendingRows.appendRows(keyRows, row, 1);
      }
    }
  }

  private static void readKey(RunMerger source, long key, RowBuffer target) {
    target.setRowCount(0);
    while (source.peekKey() == key) {
      source.transferRows(target, 1, Long.MAX_VALUE);
    }
  }

  /** Removes a subtracted row with the body of a row of keyRows; returns false if there is none. */
  private boolean removeSubtractedRow(int row, boolean comparesSavedTimes) {
    for (int candidate = 0; candidate < subtractedKeyRows.getRowCount(); candidate++) {
      if (keyRows.hasSameBody(row, subtractedKeyRows, candidate)
          && (!comparesSavedTimes
              || keyRows.getSavedAtMs(row) == subtractedKeyRows.getSavedAtMs(candidate))) {
        subtractedKeyRows.removeRow(candidate);
        foundPairs |= !comparesSavedTimes;
        return true;
      }
    }
    return false;
  }
}
