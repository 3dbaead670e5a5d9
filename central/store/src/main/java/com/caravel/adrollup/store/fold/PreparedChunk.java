package com.caravel.adrollup.store.fold;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.model.event.ConflictOrder;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.memtable.Memtable;
import com.caravel.adrollup.store.row.BodyHasher;
import com.caravel.adrollup.store.row.IdentityHasher;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowCodec;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.row.StableOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Up to {@link Memtable#MAX_CHUNK_ROWS} incoming rows, with what immutable data has of each
 * identity. The rows are sorted by advertiser, so that lookups, queries and the flush read runs.
 */
public final class PreparedChunk {
  /** The value in storedRowIndexes if no copy of the row's identity was found. */
  static final int ABSENT = -1;

  /**
   * The value in storedRowIndexes if the body is stored with no later time of saving, or retention
   * drops the row.
   */
  static final int DUPLICATE = -2;

  final RowBuffer rows;
  final long[] advertisers;

  /** The result of {@link Memtable#storeKeys}. */
  final LongBuffer storedKeys;

  // The serial stage reads these compact columns instead of the rows, which another core wrote.
  final int[] sectionIds;
  final long[] sortKeys;
  final long[] hashes;

  /** For a {@link #DUPLICATE}, the hash of the stored body instead. */
  final long[] bodyHashes;

  /** For each row, the position in storedRows of the best stored body of its identity. */
  final int[] storedRowIndexes;

  /** For each row, the position in storedRows of the earliest superseded copy of its body. */
  final int[] supersededRowIndexes;

  final RowBuffer storedRows;

  /** The sum of the digest terms of the incoming rows. */
  private final long termSum;

  /** The lookups in segments that {@link SegmentLookups} has yet to take. */
  final List<SegmentLookups.Candidates> pendingLookups = new ArrayList<>();

  private final Dictionary dictionary;

  PreparedChunk(List<CodedSlice> slices, Memtable memtable) {
    dictionary = memtable.getDictionary();
    int count = 0;
    int idWordCount = 0;
    DeclaredColumns columns = DeclaredColumns.NONE;
    for (CodedSlice slice : slices) {
      count += slice.getRowCount();
      columns = columns.union(slice.batch().getDeclaredColumns());
      memtable.recordTypes(slice.batch().computeTypeMask());
      idWordCount =
          Math.max(
              idWordCount, RowCodec.countIdWords(slice.batch(), slice.startRow(), slice.endRow()));
    }
    rows = memtable.allocateRows(idWordCount, columns, count);
    advertisers = new long[count];
    sectionIds = new int[count];
    sortKeys = new long[count];
    hashes = new long[count];
    storedRowIndexes = new int[count];
    Arrays.fill(storedRowIndexes, ABSENT);
    supersededRowIndexes = storedRowIndexes.clone();
    storedRows = new RowBuffer(idWordCount, 0);
    List<int[]> targetRows = encodeSlices(slices);
    computeKeys();
    bodyHashes = computeBodyHashes(slices, targetRows);
    storedKeys = memtable.storeKeys(sortKeys, bodyHashes);
    termSum = sumDigestTerms();
  }

  public long getTermSum() {
    return termSum;
  }

  private long sumDigestTerms() {
    long sum = 0;
    for (int row = 0; row < bodyHashes.length; row++) {
      sum += BodyHasher.computeDigestTerm(bodyHashes[row], rows.getSavedAtMs(row), false);
    }
    return sum;
  }

  /**
   * Sets rows and advertisers, and sets sectionIds to the advertisers' codes. Returns, for each
   * slice, the indexes of its rows in this chunk.
   */
  private List<int[]> encodeSlices(List<CodedSlice> slices) {
    List<int[]> targetRowsBySlice = new ArrayList<>();
    int[] ranks = new int[rows.getRowCount()];
    int start = 0;
    for (CodedSlice slice : slices) {
      slice.readAdvertiserCodes(ranks, start);
      start += slice.getRowCount();
    }
    StableOrder.replaceKeysByRanks(ranks, dictionary.getValueCount(Dimension.ADVERTISER));
    start = 0;
    for (CodedSlice slice : slices) {
      int[] targetRows = Arrays.copyOfRange(ranks, start, start + slice.getRowCount());
      RowCodec.encodeRows(slice.batch(), slice.startRow(), slice.storeCodes(), targetRows, rows);
      for (int index = 0; slice.batch().hasReasons() && index < targetRows.length; index++) {
        rows.setReasonCode(
            targetRows[index],
            dictionary.internReason(slice.batch().getReason(slice.startRow() + index)));
      }
      slice.scatterAdvertisers(targetRows, advertisers, sectionIds);
      targetRowsBySlice.add(targetRows);
      start += targetRows.length;
    }
    return targetRowsBySlice;
  }

  /** Hashing now, from the batches' small tables, spares the flush a cache miss per tuple. */
  private long[] computeBodyHashes(List<CodedSlice> slices, List<int[]> targetRows) {
    long[] result = hashes.clone();
    for (int index = 0; index < slices.size(); index++) {
      CodedSlice slice = slices.get(index);
      BodyHasher.addTupleHashes(
          slice.batch(), slice.startRow(), slice.tupleHashes(), targetRows.get(index), result);
    }
    BodyHasher.addHeadersAndAmounts(rows, result);
    BodyHasher.addReasons(rows, dictionary, result);
    for (int index = 0; index < slices.size(); index++) {
      CodedSlice slice = slices.get(index);
      BodyHasher.addDeclaredValues(
          slice.batch(), slice.startRow(), slice.tupleHashes(), targetRows.get(index), result);
    }
    return result;
  }

  private void computeKeys() {
    int count = hashes.length;
    System.arraycopy(advertisers, 0, hashes, 0, count);
    IdentityHasher.hashRows(rows, hashes);
    rows.readColumn(RowBuffer.TIME_WORD, sortKeys);
    for (int row = 0; row < count; row++) {
      sortKeys[row] = RowBuffer.createSortKey(sortKeys[row], hashes[row]);
    }
    for (int row = 0; row < count; row++) {
      sectionIds[row] = Sections.getSection(sectionIds[row], rows.isVoid(row));
    }
  }

  long getTimeMs(int row) {
    return sortKeys[row] >> RowBuffer.KEY_HASH_BITS;
  }

  /**
   * Records present or former winners of a row's identity, and empties copies. A body is only ever
   * displaced by a better one, so the best copy is the current one, whatever retractions exist.
   * Threads may call this at once for different rows.
   */
  void addStoredCopies(int row, RowBuffer copies, Dictionary copyDictionary) {
    RowCodec.recodeRows(copies, copyDictionary, dictionary);
    for (int copy = 0; copy < copies.getRowCount() && storedRowIndexes[row] != DUPLICATE; copy++) {
      long savedAtMs = copies.getSavedAtMs(copy);
      // A former winner without a time may have been displaced by release 0.1.0, which kept no
      // superseded rows. The fold must not depend on whether compaction has removed it yet.
      if (savedAtMs != Event.UNKNOWN_SAVE_TIME
          && savedAtMs <= rows.getSavedAtMs(row)
          && rows.hasSameBody(row, copies, copy)) {
        markDuplicate(row, copies, copy);
      } else {
        keepBestCopy(storedRowIndexes, row, copies, copy);
      }
    }
    copies.setRowCount(0);
  }

  /**
   * Records a stored superseded row if it has the body of row. Threads may call this at once for
   * different rows.
   */
  void addSupersededCopy(int row, RowBuffer source, int sourceRow, Dictionary sourceDictionary) {
    if (!rows.hasSameIdentity(row, source, sourceRow)) {
      return;
    }
    RowBuffer copy = new RowBuffer(rows.getIdWordCount(), 1);
    copy.appendRows(source, sourceRow, 1);
    RowCodec.recodeRows(copy, sourceDictionary, dictionary);
    if (!rows.hasSameBody(row, copy, 0)) {
      return;
    }
    if (copy.getSavedAtMs(0) <= rows.getSavedAtMs(row)) {
      markDuplicate(row, copy, 0);
    } else {
      keepBestCopy(supersededRowIndexes, row, copy, 0);
    }
  }

  private void markDuplicate(int row, RowBuffer copies, int copy) {
    storedRowIndexes[row] = DUPLICATE;
    long[] copyHashes = new long[copies.getRowCount()];
    copyHashes[copy] = copies.computeIdentityHash(copy, advertisers[row]);
    BodyHasher.hashRows(copies, dictionary, copyHashes);
    bodyHashes[row] = copyHashes[copy];
  }

  /** Returns the hash of the stored body that makes row a duplicate, or 0 if none was found. */
  long getStoredBodyHash(int row) {
    return storedRowIndexes[row] == DUPLICATE ? bodyHashes[row] : 0;
  }

  private synchronized void keepBestCopy(int[] indexes, int row, RowBuffer copies, int copy) {
    if (indexes[row] == ABSENT) {
      indexes[row] = storedRows.getRowCount();
      storedRows.appendRows(copies, copy, 1);
    } else if (isBetterBody(copies, copy, storedRows, indexes[row])) {
      storedRows.setRows(indexes[row], copies, copy, 1);
    }
  }

  /**
   * Returns whether row changes nothing, whatever the active memtable holds. All lookups must have
   * ended.
   */
  boolean isStored(int row) {
    int winner = storedRowIndexes[row];
    return winner == DUPLICATE
        || (winner >= 0
            && storedRows.getSavedAtMs(winner) <= rows.getSavedAtMs(row)
            && rows.hasSameBody(row, storedRows, winner));
  }

  void dropExpiredRows(Retention retention) {
    for (int row = 0; row < advertisers.length; row++) {
      if (getTimeMs(row) < retention.rawFloorMs()) {
        storedRowIndexes[row] = DUPLICATE;
        bodyHashes[row] = 0;
      }
    }
  }

  /** Returns whether the first of two bodies of one identity wins against the second. */
  boolean isBetterBody(RowBuffer first, int firstRow, RowBuffer second, int secondRow) {
    if (first.getRevision(firstRow) != second.getRevision(secondRow)) {
      return first.getRevision(firstRow) > second.getRevision(secondRow);
    }
    if (first.isVoid(firstRow) == second.isVoid(secondRow)
        && first.getSavedAtMs(firstRow) != second.getSavedAtMs(secondRow)) {
      return first.getSavedAtMs(firstRow) < second.getSavedAtMs(secondRow);
    }
    return ConflictOrder.displaces(
        RowCodec.decodeEvent(first, firstRow, dictionary),
        RowCodec.decodeEvent(second, secondRow, dictionary));
  }
}
