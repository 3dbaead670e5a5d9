package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.row.BodyHasher;
import com.caravel.adrollup.store.row.RowBuffer;
import java.util.function.IntToLongFunction;

/**
 * Finds identities in one section of a segment. Consecutive searches for one time share their
 * search of the time column. Not thread-safe.
 */
public final class CopyFinder {
  /** The probes after this many bisect, which bounds the cost of unevenly spread hashes. */
  private static final int INTERPOLATED_PROBE_COUNT = 6;

  private final EventTable source;
  private final SegmentMetadata metadata;
  private final ReadBuffers buffers;
  private final long advertiser;
  private final int startRow;
  private final int endRow;

  /** One row, of which a probe reads only the identity. */
  private final RowBuffer stored;

  private int storedRow = -1;
  private long storedKey;
  private long timeMs = Long.MIN_VALUE;
  private int timeStartRow;
  private int timeEndRow;

  // The rows of the key of the last findBodies.
  private long bodyKey = Long.MIN_VALUE;
  private int keyStartRow;
  private int keyEndRow;
  private final long[] storedHash = new long[1];

  CopyFinder(
      EventTable source,
      SegmentMetadata metadata,
      DeclaredColumns declaredColumns,
      ReadBuffers buffers,
      long advertiser,
      int startRow,
      int endRow) {
    this.source = source;
    this.buffers = buffers;
    this.advertiser = advertiser;
    this.startRow = startRow;
    this.endRow = endRow;
    this.metadata = metadata;
    stored = new RowBuffer(metadata.getIdWordCount(), declaredColumns, 1);
    stored.setRowCount(1);
  }

  /** Appends to target the rows with the identity of a candidate, whose sort key is key. */
  public void findCopies(RowBuffer candidates, int candidateRow, long key, RowBuffer target) {

    for (int row = findKey(key); row < timeEndRow && readSortKey(row) == key; row++) {
      if (stored.hasSameIdentity(0, candidates, candidateRow)) {
        readRemainingFields(row);
        target.appendRows(stored, 0, 1);
      }
    }
  }

  /** Appends to target all rows whose sort key is key. */
  public void findRows(long key, RowBuffer target) {
    for (int row = findKey(key); row < timeEndRow && readSortKey(row) == key; row++) {
      readRemainingFields(row);
      target.appendRows(stored, 0, 1);
    }
  }

  /** Returns whether more than rowCount rows have key. */
  public boolean hasMoreRows(long key, int rowCount) {
    int row = findKey(key) + rowCount;
    return row < timeEndRow && readSortKey(row) == key;
  }

  /**
   * Appends to target the rows with key and bodyHash. The rows of key must exist, and ascend by
   * body hash.
   */
  public void findBodies(long key, long bodyHash, RowBuffer target) {
    if (key != bodyKey || key >> RowBuffer.KEY_HASH_BITS != timeMs) {
      bodyKey = key;
      keyStartRow = findKey(key);
      keyEndRow = findValue(keyStartRow, timeEndRow, key + 1, key, key + 1, this::readSortKey);
    }
    int row =
        findValue(
            keyStartRow, keyEndRow, bodyHash, Long.MIN_VALUE, Long.MAX_VALUE, this::readBodyHash);
    for (; row < keyEndRow && readBodyHash(row) == bodyHash; row++) {
      target.appendRows(stored, 0, 1);
    }
  }

  private long readBodyHash(int row) {
    var _ = readSortKey(row);
    readRemainingFields(row);
    stored.computeIdentityHashes(advertiser, storedHash);
    BodyHasher.hashRows(stored, source.dictionary(), storedHash);
    return storedHash[0];
  }

  private void seekTime(long newTimeMs) {
    Table table = source.table();
    timeMs = newTimeMs;
    stored.setWord(0, RowBuffer.TIME_WORD, timeMs);
    int blockStart = Math.max(startRow, timeEndRow & -Table.BLOCK_ROW_COUNT);
    int blockEnd = getBlockEnd(timeEndRow);
    boolean inLastBlock =
        blockStart < blockEnd
            && (blockStart == startRow || readValue(Columns.TIME, blockStart) < timeMs)
            && timeMs <= readValue(Columns.TIME, blockEnd - 1);
    timeStartRow =
        inLastBlock
            ? table.findRow(buffers, blockStart, blockEnd, timeMs)
            : table.findRowInBounds(
                buffers, startRow, endRow, timeMs, source.minTimeMs(), source.maxTimeMs());
    int step = 0;
    while (step < endRow - timeStartRow && readValue(Columns.TIME, timeStartRow + step) == timeMs) {
      step = 2 * step + 1;
    }
    timeEndRow =
        table.findRow(
            buffers,
            timeStartRow + (step + 1) / 2,
            Math.min(endRow, timeStartRow + step),
            timeMs + 1);
  }

  private int getBlockEnd(int row) {
    return Math.min(endRow, (row | (Table.BLOCK_ROW_COUNT - 1)) + 1);
  }

  /** Returns the first row of the current time that has key, or any of them if none has it. */
  private int findKey(long key) {
    if (key >> RowBuffer.KEY_HASH_BITS != timeMs) {
      seekTime(key >> RowBuffer.KEY_HASH_BITS);
    }
    return findValue(
        timeStartRow,
        timeEndRow - 1,
        key,
        RowBuffer.createSortKey(timeMs, 0),
        RowBuffer.createSortKey(timeMs, -1),
        this::readSortKey);
  }

  /**
   * Returns the first row in [startRow, endRow) whose value is at least value, or else the larger
   * of the two. Values ascend, and are expected to be evenly spread over [minValue, maxValue].
   */
  private static int findValue(
      int startRow,
      int endRow,
      long value,
      long minValue,
      long maxValue,
      IntToLongFunction values) {
    int low = startRow;
    int high = endRow;
    long lowValue = minValue;
    long highValue = maxValue;
    for (int probeCount = 0; low < high; probeCount++) {
      int probe = (low + high) >>> 1;
      if (probeCount < INTERPOLATED_PROBE_COUNT) {
        double fraction =
            subtractValues(value, lowValue) / (subtractValues(highValue, lowValue) + 1);
        probe = Math.clamp(low + (long) ((high - low) * fraction), low, high - 1);
      }
      long probeValue = values.applyAsLong(probe);
      if (probeValue < value) {
        low = probe + 1;
        lowValue = probeValue;
      } else {
        high = probe;
        highValue = probeValue;
      }
    }
    return low;
  }

  /** Returns larger - smaller, which may exceed Long.MAX_VALUE. */
  private static double subtractValues(long larger, long smaller) {
    long difference = larger - smaller;
    return difference < 0 ? difference + 0x1p64 : (double) difference;
  }

  private long readSortKey(int row) {
    if (row == storedRow) {
      return storedKey;
    }
    stored.setWord(
        0,
        RowBuffer.HEADER_WORD,
        (readValue(Columns.HEADER, row) << RowBuffer.TYPE_BITS)
            | RowBuffer.encodeType((int) readValue(Columns.TYPE, row)));
    for (int index = 0; index < stored.getIdWordCount(); index++) {
      stored.setWord(
          0,
          RowBuffer.FIRST_ID_WORD + index,
          index < stored.getUsedIdWordCount(0) ? readValue(Columns.FIRST_ID_WORD + index, row) : 0);
    }
    storedRow = row;
    storedKey = stored.computeSortKey(0, advertiser);
    return storedKey;
  }

  private void readRemainingFields(int row) {
    if (metadata.hasSavedTimes()) {
      stored.setWord(
          0,
          RowBuffer.SAVED_TIME_WORD,
          Columns.decodeSavedTime(readValue(metadata.savedTimeColumn(), row), timeMs));
    }
    stored.setWord(0, RowBuffer.COST_WORD, readValue(Columns.COST, row));
    stored.setWord(0, RowBuffer.REVENUE_WORD, readValue(Columns.REVENUE, row));
    for (int groupIndex = 0; groupIndex < DimensionGroup.COUNT; groupIndex++) {
      stored.setTupleCode(0, groupIndex, (int) readValue(Columns.FIRST_CODE + groupIndex, row));
    }
    int column = source.declared().firstColumn();
    for (DimensionGroup group : source.declared().groups()) {
      stored.setTupleCode(0, group.getIndex(), (int) readValue(column++, row));
    }
    for (Measure amount : source.declared().measures()) {
      stored.setWord(0, stored.findAmountWord(amount), readValue(column++, row));
    }
  }

  private long readValue(int column, int row) {
    return source.table().getValue(buffers, column, row);
  }
}
