package com.caravel.adrollup.store.row;

import com.caravel.adrollup.store.dictionary.Dictionary;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

  /**
   * Streams part of runs minus subtractedRuns, with the codes of dictionary.
   *
   * @param ordersBodies whether all runs are superseded and have {@link SortedRows#hasBodyOrder}.
   *     The result then has it too, and only the rows of one body are held
   */
  public RowDifference(
      List<RowRun> runs,
      List<RowRun> subtractedRuns,
      Part part,
      long advertiser,
      Dictionary dictionary,
      BlockPool blocks,
      boolean ordersBodies) {
    int idWordCount = blocks.getIdWordCount();
    rows = new RunMerger(runs, advertiser, dictionary, blocks, ordersBodies);
    subtractedRows = new RunMerger(subtractedRuns, advertiser, dictionary, blocks, ordersBodies);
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
      int order =
          rows.peekKey() == subtractedRows.peekKey()
              ? Long.compare(rows.peekBodyHash(), subtractedRows.peekBodyHash())
              : Long.compare(rows.peekKey(), subtractedRows.peekKey());
      if (pendingRows.getRowCount() > 0) {
        target.appendRows(pendingRows, 0, 1);
        pendingRows.removeRow(0);
      } else if (order > 0) {
        subtractedRows.skipRows(rows.peekKey());
      } else if (order == 0) {
        subtractKey(rows.peekKey());
      } else if (part == Part.PAIRED) {
        rows.skipRows(subtractedRows.peekKey());
      } else {
        rows.transferRows(target, maxRowCount - target.getRowCount(), subtractedRows.peekKey());
      }
    }
    return target.getRowCount() > 0;
  }

  /** Sets the dictionary whose codes the rows of later reads have. */
  public void setDictionary(Dictionary dictionary) {
    RowCodec.recodeRows(pendingRows, rows.getDictionary(), dictionary);
    rows.setDictionary(dictionary);
    subtractedRows.setDictionary(dictionary);
  }

  public Dictionary getDictionary() {
    return rows.getDictionary();
  }

  /** Returns whether a part other than ALL has met a paired row so far. */
  public boolean hasFoundPairs() {
    return foundPairs;
  }

  private void subtractKey(long key) {
    readKey(rows, key, keyRows);
    readKey(subtractedRows, key, subtractedKeyRows);
    int[] remainingRows = IntStream.range(0, keyRows.getRowCount()).toArray();
    BitSet usedSubtractedRows = new BitSet();
    BitSet cancelled = matchRows(remainingRows, usedSubtractedRows, /* comparesSavedTimes= */ true);
    remainingRows = Arrays.stream(remainingRows).filter(row -> !cancelled.get(row)).toArray();
    BitSet paired =
        part == Part.ALL
            ? new BitSet()
            : matchRows(remainingRows, usedSubtractedRows, /* comparesSavedTimes= */ false);
    foundPairs |= !paired.isEmpty();
    for (int row : remainingRows) {
      if (paired.get(row) == (part == Part.PAIRED)) {
        pendingRows.appendRows(keyRows, row, 1);
      }
    }
  }

  private static void readKey(RunMerger source, long key, RowBuffer target) {
    target.setRowCount(0);
    long bodyHash = source.peekBodyHash();
    while (source.peekKey() == key && source.peekBodyHash() == bodyHash) {
      source.transferRows(target, 1, Long.MAX_VALUE);
    }
  }

  /**
   * Returns those of candidates, which are rows of keyRows, that have a subtracted row of their own
   * with an equal body. Adds these to usedSubtractedRows. A faulty sender can give one identity any
   * number of bodies, so they are matched by hash.
   */
  private BitSet matchRows(
      int[] candidates, BitSet usedSubtractedRows, boolean comparesSavedTimes) {
    Map<Body, Deque<Integer>> subtractedByBody = new HashMap<>();
    for (int row = 0; row < subtractedKeyRows.getRowCount(); row++) {
      if (!usedSubtractedRows.get(row)) {
        subtractedByBody
            .computeIfAbsent(
                new Body(subtractedKeyRows, row, comparesSavedTimes), _ -> new ArrayDeque<>(1))
            .add(row);
      }
    }
    BitSet matched = new BitSet();
    for (int row : candidates) {
      Deque<Integer> equalRows = subtractedByBody.get(new Body(keyRows, row, comparesSavedTimes));
      if (equalRows != null && !equalRows.isEmpty()) {
        usedSubtractedRows.set(equalRows.remove());
        matched.set(row);
      }
    }
    return matched;
  }

  /** A row as the key of a hash table. */
  private record Body(RowBuffer rows, int row, long savedAtMs) {
    Body(RowBuffer rows, int row, boolean includesSavedTime) {
      this(rows, row, includesSavedTime ? rows.getSavedAtMs(row) : 0);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Body body
          && savedAtMs == body.savedAtMs
          && rows.hasSameBody(row, body.rows, body.row);
    }

    @Override
    public int hashCode() {
      return 31 * rows.hashBodyWords(row) + Long.hashCode(savedAtMs);
    }
  }
}
