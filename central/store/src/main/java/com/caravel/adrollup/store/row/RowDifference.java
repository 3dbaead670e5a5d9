package com.caravel.adrollup.store.row;

import com.caravel.adrollup.store.dictionary.Dictionary;
import java.util.List;

/**
 * Streams, in sort key order, the rows of one advertiser's runs that have no equal row in a second
 * set of runs. This applies retractions in constant memory. Not thread-safe.
 */
public final class RowDifference {
  private final RunMerger rows;
  private final RunMerger subtractedRows;

  /** The subtracted rows whose sort key is candidateKey. */
  private final RowBuffer candidates;

  private long candidateKey = Long.MIN_VALUE;

  /** Streams runs minus subtractedRuns, with the codes of dictionary. */
  public RowDifference(
      List<RowRun> runs,
      List<RowRun> subtractedRuns,
      long advertiser,
      Dictionary dictionary,
      int idWordCount) {
    rows = new RunMerger(runs, advertiser, dictionary, idWordCount);
    subtractedRows = new RunMerger(subtractedRuns, advertiser, dictionary, idWordCount);
    candidates = new RowBuffer(idWordCount, 0);
  }

  /**
   * Replaces the contents of target by up to maxRowCount rows; returns false after the last row.
   */
  public boolean readRows(RowBuffer target, int maxRowCount) {
    target.setRowCount(0);
    while (target.getRowCount() < maxRowCount && rows.hasRows()) {
      loadCandidates(rows.peekKey());
      if (candidates.getRowCount() == 0) {
        rows.transferRows(target, maxRowCount - target.getRowCount(), subtractedRows.peekKey());
      } else {
        rows.transferRows(target, 1, Long.MAX_VALUE);
        removeLastRowIfSubtracted(target);
      }
    }
    return target.getRowCount() > 0;
  }

  private void loadCandidates(long key) {
    if (key == candidateKey) {
      return;
    }
    candidateKey = key;
    candidates.setRowCount(0);
    for (long nextKey = subtractedRows.peekKey();
        nextKey <= key;
        nextKey = subtractedRows.peekKey()) {
      subtractedRows.transferRows(candidates, 1, Long.MAX_VALUE);
      if (nextKey < key) {
        candidates.setRowCount(0);
      }
    }
  }

  private void removeLastRowIfSubtracted(RowBuffer target) {
    int lastRow = target.getRowCount() - 1;
    for (int candidate = 0; candidate < candidates.getRowCount(); candidate++) {
      if (target.hasSameBody(lastRow, candidates, candidate)) {
        target.setRowCount(lastRow);

        return;
      }
    }
  }
}
