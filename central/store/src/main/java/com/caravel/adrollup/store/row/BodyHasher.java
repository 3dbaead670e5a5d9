package com.caravel.adrollup.store.row;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.GroupDictionary;
import java.nio.charset.StandardCharsets;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Computes 64-bit hashes of rows, which do not depend on dictionary codes. A body hash covers every
 * field but the time of saving.
 */
public final class BodyHasher {
  private BodyHasher() {}

  /** Replaces the rows' identity hashes in hashes by their body hashes. */
  public static void hashRows(RowBuffer rows, Dictionary dictionary, long[] hashes) {
    for (DimensionGroup group : DimensionGroup.ALL) {
      addStoredTupleHashes(
          rows, dictionary.getGroup(group).getTupleHashes(), group.getIndex(), hashes);
    }
    addHeadersAndAmounts(rows, hashes);
    addReasons(rows, dictionary, hashes);
  }

  /**
   * Returns what a row adds to its hour's digest. For a winner without a time of saving, that is
   * its body hash.
   */
  public static long computeDigestTerm(long bodyHash, long savedAtMs, boolean isSuperseded) {
    long term = savedAtMs == Event.UNKNOWN_SAVE_TIME ? bodyHash : addField(bodyHash, savedAtMs);
    return isSuperseded ? addField(term, -1) : term;
  }

  /** The last step of {@link #hashRows}, which changes only the hashes of rows with a reason. */
  public static void addReasons(RowBuffer rows, Dictionary dictionary, long[] hashes) {
    IntToLongFunction reasonHashes = dictionary.getReasons().getTupleHashes();
    for (int row = 0; row < rows.getRowCount(); row++) {
      int code = rows.getReasonCode(row);
      if (code != 0) {
        hashes[row] = addField(hashes[row], reasonHashes.applyAsLong(code - 1));
      }
    }
  }

  private static long addField(long hash, long value) {
    return RowBuffer.mixHash(RowBuffer.mixHash(hash, value), 0);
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
    for (int row = 0; batch.hasReasons() && row < hashes.length; row++) {
      byte[] reason = batch.getReason(row).getBytes(StandardCharsets.UTF_8);
      if (reason.length > 0) {
        hashes[row] = addField(hashes[row], GroupDictionary.hashTuple(reason));
      }
    }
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
   * The first step of {@link #hashRows}, without a dictionary: adds the tuples of row (startRow +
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
      RowBuffer rows, IntToLongFunction tupleHashes, int groupIndex, long[] hashes) {
    int rowCount = rows.getRowCount();
    for (int row = 0; row < rowCount; row++) {
      hashes[row] =
          RowBuffer.mixHash(
              hashes[row], tupleHashes.applyAsLong(rows.getTupleCode(row, groupIndex)));
    }
  }

  /** The second step of {@link #hashRows}. */
  public static void addHeadersAndAmounts(RowBuffer rows, long[] hashes) {
    int rowCount = rows.getRowCount();
    for (int row = 0; row < rowCount; row++) {
      long hash = RowBuffer.mixHash(hashes[row], rows.getHeaderWithoutReason(row));
      hash = RowBuffer.mixHash(hash, rows.getWord(row, RowBuffer.COST_WORD));
      hashes[row] =
          RowBuffer.mixHash(RowBuffer.mixHash(hash, rows.getWord(row, RowBuffer.REVENUE_WORD)), 0);
    }
  }
}
