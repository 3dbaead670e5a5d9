package com.caravel.adrollup.store.fold;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.ConflictOrder;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowCodec;
import com.caravel.adrollup.store.row.Sections;
import java.util.Arrays;

/**
 * Up to {@link Memtable#MAX_CHUNK_ROWS} incoming rows, with what immutable data has of each
 * identity.
 */
public final class PreparedChunk {
  /** The value in storedRowIndexes if no copy of the row's identity was found. */
  static final int ABSENT = -1;

  /** The value in storedRowIndexes if an equal row was found, or retention drops the row. */
  static final int DUPLICATE = -2;

  final RowBuffer rows;
  final long[] advertisers;
  // The serial stage reads these compact columns instead of the rows, which another core wrote.
  final int[] sectionIds;
  final long[] sortKeys;
  final long[] hashes;

  /** For each row, the position in storedRows of the best stored body of its identity. */
  final int[] storedRowIndexes;

  final RowBuffer storedRows;
  private final Dictionary dictionary;

  PreparedChunk(
      EventBatch batch, int startRow, int count, Dictionary dictionary, int[][] storeCodes) {
    this.dictionary = dictionary;
    rows = RowCodec.encodeRows(batch, startRow, count, storeCodes);
    advertisers = Arrays.copyOfRange(batch.getAdvertisers(), startRow, startRow + count);
    sectionIds = new int[count];
    sortKeys = new long[count];
    hashes = new long[count];
    for (int row = 0; row < count; row++) {
      sectionIds[row] = rows.getTupleCode(row, DimensionGroup.AD.getIndex());
      hashes[row] = rows.computeIdentityHash(row, advertisers[row]);
      sortKeys[row] = RowBuffer.createSortKey(rows.getTimeMs(row), hashes[row]);
    }
    dictionary.projectCodes(Dimension.ADVERTISER, sectionIds, count, sectionIds);
    for (int row = 0; row < count; row++) {
      sectionIds[row] = Sections.getSection(sectionIds[row], rows.isVoid(row));
    }
    storedRowIndexes = new int[count];
    Arrays.fill(storedRowIndexes, ABSENT);
    storedRows = new RowBuffer(rows.getIdWordCount(), 0);
  }

  /**
   * Records stored copies of a row's identity, and empties copies. A body is only ever displaced by
   * a better one, so the best copy is the current one, whatever retractions exist.
   */
  void addStoredCopies(int row, RowBuffer copies, Dictionary copyDictionary) {
    RowCodec.recodeRows(copies, copyDictionary, dictionary);
    for (int copy = 0; copy < copies.getRowCount() && storedRowIndexes[row] != DUPLICATE; copy++) {
      if (rows.hasSameBody(row, copies, copy)) {
        storedRowIndexes[row] = DUPLICATE;
      } else if (storedRowIndexes[row] == ABSENT) {
        storedRowIndexes[row] = storedRows.getRowCount();
        storedRows.appendRows(copies, copy, 1);
      } else if (isBetterBody(copies, copy, storedRows, storedRowIndexes[row])) {
        storedRows.setRows(storedRowIndexes[row], copies, copy, 1);
      }
    }
    copies.setRowCount(0);
  }

  void dropExpiredRows(Retention retention) {
    for (int row = 0; row < advertisers.length; row++) {
      if (rows.getTimeMs(row) < retention.rawFloorMs() || retention.isPurged(advertisers[row])) {
        storedRowIndexes[row] = DUPLICATE;
      }
    }
  }

  /** Returns whether the first of two bodies of one identity wins against the second. */
  boolean isBetterBody(RowBuffer first, int firstRow, RowBuffer second, int secondRow) {
    if (first.getRevision(firstRow) != second.getRevision(secondRow)) {
      return first.getRevision(firstRow) > second.getRevision(secondRow);
    }
    return ConflictOrder.displaces(
        RowCodec.decodeEvent(first, firstRow, dictionary),
        RowCodec.decodeEvent(second, secondRow, dictionary));
  }
}
