package com.caravel.adrollup.store.row;

import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.dictionary.Dictionary;
import java.util.List;
import java.util.PriorityQueue;

/** Merges runs of one advertiser in sort key order, holding one block of each. Not thread-safe. */
final class RunMerger {
  private static final int MIN_READ_ROWS = 4;

  /** A seek over fewer rows costs more than reading them. */
  private static final int MIN_SEEK_ROWS = 16;

  /** The unread rows of one run, with the codes of its own dictionary. */
  private final class Cursor {
    final RowRun run;
    final RowBuffer rows;
    int nextSourceRow;
    final long[] bodyHashes;
    int position;
    long key;

    /** 0 unless ordersBodies. */
    long bodyHash;

    /** The size of the next read. It is small while seeks skip most rows. */
    int readRowCount = Table.BLOCK_ROW_COUNT;

    Cursor(RowRun run) {
      this.run = run;
      rows = blocks.acquireBuffer();

      bodyHashes = new long[ordersBodies ? Math.min(run.getRowCount(), Table.BLOCK_ROW_COUNT) : 0];
      nextSourceRow = run.startRow();
    }

    /** Skips count buffered rows; returns false if the run has no more rows. */
    boolean skipRows(int count) {
      position += count;
      if (position == rows.getRowCount()) {
        int readCount =
            Math.min(
                Math.min(readRowCount, run.endRow() - nextSourceRow),
                Table.BLOCK_ROW_COUNT - nextSourceRow % Table.BLOCK_ROW_COUNT);
        if (readCount == 0) {
          blocks.releaseBuffer(rows);
          return false;
        }
        run.source().readRows(nextSourceRow, readCount, rows);
        nextSourceRow += readCount;
        readRowCount = Math.min(Table.BLOCK_ROW_COUNT, 2 * readRowCount);
        position = 0;
        if (ordersBodies) {
          rows.computeIdentityHashes(advertiser, bodyHashes);
          BodyHasher.hashRows(rows, run.source().getDictionary(), bodyHashes);
        }
      }
      bodyHash = ordersBodies ? bodyHashes[position] : 0;
      key = rows.computeSortKey(position, advertiser);
      return true;
    }

    /** Skips the next row and all others before timeMs; returns false if none remains. */
    boolean skipRowsBefore(long timeMs) {
      int count = 1;
      while (position + count < rows.getRowCount() && rows.getTimeMs(position + count) < timeMs) {
        count++;
      }
      if (position + count == rows.getRowCount()) {
        int sourceRow = run.source().findRow(nextSourceRow, run.endRow(), timeMs);
        if (sourceRow - nextSourceRow >= MIN_SEEK_ROWS) {
          readRowCount = MIN_READ_ROWS;
        }
        nextSourceRow = sourceRow;
      }
      return skipRows(count);
    }
  }

  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(
          (first, second) ->
              first.key == second.key
                  ? Long.compare(first.bodyHash, second.bodyHash)
                  : Long.compare(first.key, second.key));
  private final boolean ordersBodies;
  private final long advertiser;
  private final BlockPool blocks;
  private Dictionary dictionary;

  /**
   * Merges runs into rows whose codes belong to dictionary.
   *
   * @param ordersBodies whether the rows of each sort key ascend by body hash, in runs and in the
   *     result
   */
  RunMerger(
      List<RowRun> runs,
      long advertiser,
      Dictionary dictionary,
      BlockPool blocks,
      boolean ordersBodies) {
    this.blocks = blocks;
    this.ordersBodies = ordersBodies;
    this.advertiser = advertiser;
    this.dictionary = dictionary;
    for (RowRun run : runs) {
      advanceCursor(new Cursor(run), 0);
    }
  }

  /** Sets the dictionary whose codes the rows of later transfers have. */
  void setDictionary(Dictionary dictionary) {
    this.dictionary = dictionary;
  }

  Dictionary getDictionary() {
    return dictionary;
  }

  boolean hasRows() {
    return !cursors.isEmpty();
  }

  /** Returns the sort key of the next row, or Long.MAX_VALUE after the last. */
  long peekKey() {
    return cursors.isEmpty() ? Long.MAX_VALUE : cursors.element().key;
  }

  /** Returns the body hash of the next row if the runs are in body order, or else 0. */
  long peekBodyHash() {
    return cursors.isEmpty() ? 0 : cursors.element().bodyHash;
  }

  /** Appends the next row to target, and up to maxRowCount - 1 more whose keys are below endKey. */
  void transferRows(RowBuffer target, int maxRowCount, long endKey) {
    Cursor cursor = cursors.remove();
    // Comparing times alone saves hashing the rows; rows of an equal time go one by one.
    long endTimeMs = Math.min(endKey, peekKey()) >> RowBuffer.KEY_HASH_BITS;
    int maxCount = Math.min(maxRowCount, cursor.rows.getRowCount() - cursor.position);
    int count = 1;
    while (count < maxCount && cursor.rows.getTimeMs(cursor.position + count) < endTimeMs) {
      count++;
    }
    target.appendRows(cursor.rows, cursor.position, count);
    RowCodec.recodeRows(
        target, target.getRowCount() - count, cursor.run.source().getDictionary(), dictionary);
    advanceCursor(cursor, count);
  }

  /** Skips the next row, and any number of others whose keys are below endKey. */
  void skipRows(long endKey) {
    Cursor cursor = cursors.remove();
    if (cursor.skipRowsBefore(endKey >> RowBuffer.KEY_HASH_BITS)) {
      cursors.add(cursor);
    }
  }

  private void advanceCursor(Cursor cursor, int rowCount) {
    if (cursor.skipRows(rowCount)) {
      cursors.add(cursor);
    }
  }
}
