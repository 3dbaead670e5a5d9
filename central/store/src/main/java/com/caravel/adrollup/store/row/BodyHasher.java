package com.caravel.adrollup.store.row;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.column.LittleEndian;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.GroupDictionary;
import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;

/** Computes a 64-bit hash of all fields of a row, which does not depend on dictionary codes. */
public final class BodyHasher {
  private BodyHasher() {}

  /** Replaces the rows' identity hashes in hashes by their body hashes. */
  public static void hashRows(RowBuffer rows, Dictionary dictionary, long[] hashes) {
    for (DimensionGroup group : DimensionGroup.ALL) {
      addStoredTupleHashes(
          rows, dictionary.getGroup(group).getTupleHashes(), group.getIndex(), hashes);
    }
    addHeadersAndAmounts(rows, hashes);
  }

  /** Returns the body hash of each row of batch. */
  public static long[] hashBatch(EventBatch batch) {
    RowBuffer rows = RowCodec.encodeWithoutTuples(batch);
    long[] advertisers = batch.getAdvertisers();
    long[] hashes = new long[batch.getRowCount()];
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] = rows.computeIdentityHash(row, advertisers[row]);
    }
    addTupleHashes(
        batch, 0, hashTuples(batch), IntStream.range(0, hashes.length).toArray(), hashes);
    addHeadersAndAmounts(rows, hashes);
    return hashes;
  }

  /** Returns, for each group index, the hash of each of the batch's tuples. */
  public static long[][] hashTuples(EventBatch batch) {
    long[][] tupleHashes = new long[DimensionGroup.COUNT][];
    for (DimensionGroup group : DimensionGroup.ALL) {
      tupleHashes[group.getIndex()] = GroupDictionary.hashTuples(batch.getTuples(group));
    }
    return tupleHashes;
  }

  /**
   * The first half of {@link #hashRows}, without a dictionary: adds the tuples of row (startRow +
   * i) of batch to hashes[targetRows[i]].
   */
  public static void addTupleHashes(
      EventBatch batch, int startRow, long[][] tupleHashes, int[] targetRows, long[] hashes) {
    int[] adCodes = batch.getCodes(DimensionGroup.AD);
    int[] inventoryCodes = batch.getCodes(DimensionGroup.INVENTORY);
    int[] geoCodes = batch.getCodes(DimensionGroup.GEO);
    int[] clientCodes = batch.getCodes(DimensionGroup.CLIENT);
    for (int index = 0; index < targetRows.length; index++) {
      int row = startRow + index;
      long hash = RowBuffer.mixHash(hashes[targetRows[index]], tupleHashes[0][adCodes[row]]);
      hash = RowBuffer.mixHash(hash, tupleHashes[1][inventoryCodes[row]]);
      hash = RowBuffer.mixHash(hash, tupleHashes[2][geoCodes[row]]);
      hashes[targetRows[index]] = RowBuffer.mixHash(hash, tupleHashes[3][clientCodes[row]]);
    }
  }

  private static void addStoredTupleHashes(
      RowBuffer rows, MemorySegment tupleHashes, int groupIndex, long[] hashes) {
    int rowCount = rows.getRowCount();
    for (int row = 0; row < rowCount; row++) {
      hashes[row] =
          RowBuffer.mixHash(
              hashes[row],
              tupleHashes.getAtIndex(LittleEndian.LONG_LAYOUT, rows.getTupleCode(row, groupIndex)));
    }
  }

  /** The second half of {@link #hashRows}. */
  public static void addHeadersAndAmounts(RowBuffer rows, long[] hashes) {
    int rowCount = rows.getRowCount();
    for (int row = 0; row < rowCount; row++) {
      long hash = RowBuffer.mixHash(hashes[row], rows.getWord(row, RowBuffer.HEADER_WORD));
      hash = RowBuffer.mixHash(hash, rows.getWord(row, RowBuffer.COST_WORD));
      hashes[row] =
          RowBuffer.mixHash(RowBuffer.mixHash(hash, rows.getWord(row, RowBuffer.REVENUE_WORD)), 0);
    }
  }
}
