package com.caravel.adrollup.store.row;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.column.LittleEndian;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.GroupDictionary;
import java.lang.foreign.MemorySegment;

/** Computes a 64-bit hash of all fields of a row, which does not depend on dictionary codes. */
public final class BodyHasher {
  private BodyHasher() {}

  /** Replaces the rows' identity hashes in hashes by their body hashes. */
  public static void hashRows(RowBuffer rows, Dictionary dictionary, long[] hashes) {
    for (DimensionGroup group : DimensionGroup.ALL) {
      addTupleHashes(rows, dictionary.getGroup(group).getTupleHashes(), group.getIndex(), hashes);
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
    for (DimensionGroup group : DimensionGroup.ALL) {
      long[] tupleHashes = GroupDictionary.hashTuples(batch.getTuples(group));
      int[] codes = batch.getCodes(group);
      for (int row = 0; row < hashes.length; row++) {
        hashes[row] = RowBuffer.mixHash(hashes[row], tupleHashes[codes[row]]);
      }
    }
    addHeadersAndAmounts(rows, hashes);
    return hashes;
  }

  private static void addTupleHashes(
      RowBuffer rows, MemorySegment tupleHashes, int groupIndex, long[] hashes) {
    int rowCount = rows.getRowCount();
    for (int row = 0; row < rowCount; row++) {
      hashes[row] =
          RowBuffer.mixHash(
              hashes[row],
              tupleHashes.getAtIndex(LittleEndian.LONG_LAYOUT, rows.getTupleCode(row, groupIndex)));
    }
  }

  private static void addHeadersAndAmounts(RowBuffer rows, long[] hashes) {
    int rowCount = rows.getRowCount();
    for (int row = 0; row < rowCount; row++) {
      long hash = RowBuffer.mixHash(hashes[row], rows.getWord(row, RowBuffer.HEADER_WORD));
      hash = RowBuffer.mixHash(hash, rows.getWord(row, RowBuffer.COST_WORD));
      hashes[row] =
          RowBuffer.mixHash(RowBuffer.mixHash(hash, rows.getWord(row, RowBuffer.REVENUE_WORD)), 0);
    }
  }
}
