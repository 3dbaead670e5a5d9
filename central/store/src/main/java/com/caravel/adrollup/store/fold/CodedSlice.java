package com.caravel.adrollup.store.fold;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.batch.TupleTable;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.memtable.Memtable;
import com.caravel.adrollup.store.row.BodyHasher;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows [startRow, endRow) of a batch whose tuples are in a dictionary.
 *
 * @param tupleHashes the result of {@link BodyHasher#hashTuples}
 * @param storeCodes for each group index, the dictionary's code of each of the batch's tuple codes
 * @param advertiserCodes the advertiser's value code for each of the batch's AD tuple codes
 */
@SuppressWarnings("ArrayRecordComponent")
record CodedSlice(
    EventBatch batch,
    int startRow,
    int endRow,
    long[][] tupleHashes,
    int[][] storeCodes,
    int[] advertiserCodes) {
  /** Adds the tuples of batch to dictionary, and returns its rows in slices that fit a chunk. */
  static List<CodedSlice> sliceBatch(EventBatch batch, Dictionary dictionary) {
    long[][] tupleHashes = BodyHasher.hashTuples(batch);
    int[][] storeCodes = new int[tupleHashes.length][];
    for (DimensionGroup group : batch.listGroups()) {
      storeCodes[group.getIndex()] =
          dictionary
              .requireGroup(group)
              .internTuples(batch.getTuples(group), tupleHashes[group.getIndex()]);
    }
    int[] adCodes = storeCodes[DimensionGroup.AD.getIndex()];
    int[] advertiserCodes = new int[adCodes.length];
    dictionary.projectCodes(Dimension.ADVERTISER, adCodes, adCodes.length, advertiserCodes);
    List<CodedSlice> slices = new ArrayList<>();
    for (int start = 0; start < batch.getRowCount(); start += Memtable.MAX_CHUNK_ROWS) {
      int end = Math.min(batch.getRowCount(), start + Memtable.MAX_CHUNK_ROWS);
      slices.add(new CodedSlice(batch, start, end, tupleHashes, storeCodes, advertiserCodes));
    }
    return slices;
  }

  int getRowCount() {
    return endRow - startRow;
  }

  /** Copies each row's advertiser code to target, from targetStart. */
  void readAdvertiserCodes(int[] target, int targetStart) {
    int[] adCodes = batch.getCodes(DimensionGroup.AD);
    for (int row = startRow; row < endRow; row++) {
      target[targetStart + row - startRow] = advertiserCodes[adCodes[row]];
    }
  }

  /** Stores the advertiser of row (startRow + i), and its code, at index targetRows[i]. */
  void scatterAdvertisers(int[] targetRows, long[] targetAdvertisers, int[] targetCodes) {
    int[] adCodes = batch.getCodes(DimensionGroup.AD);
    TupleTable adTuples = batch.getTuples(DimensionGroup.AD);
    for (int index = 0; index < targetRows.length; index++) {
      int adCode = adCodes[startRow + index];
      targetAdvertisers[targetRows[index]] = adTuples.getLong(adCode, Dimension.ADVERTISER);
      targetCodes[targetRows[index]] = advertiserCodes[adCode];
    }
  }
}
