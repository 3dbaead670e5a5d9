package com.caravel.adrollup.store.row;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.GroupDictionary;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Computes 64-bit hashes of rows, which do not depend on dictionary codes. A body hash covers every
 * field but the time of saving. A declared field with its default adds nothing, so declaring one
 * changes no hash.
 */
public final class BodyHasher {
  private BodyHasher() {}

  /** Replaces the rows' identity hashes in hashes by their body hashes. */
  public static void hashRows(RowBuffer rows, Dictionary dictionary, long[] hashes) {
    int[] codes = new int[rows.getRowCount()];
    long[] tupleHashes = new long[codes.length];
    for (DimensionGroup group : DimensionGroup.ALL) {
      rows.readCodes(group, codes);
      dictionary.getGroup(group).readTupleHashes(codes, codes.length, tupleHashes);
      IdentityHasher.mixValues(tupleHashes, codes.length, hashes);
    }
    addHeadersAndAmounts(rows, tupleHashes, hashes);
    addReasons(rows, dictionary, hashes);
    if (!rows.getDeclaredColumns().isEmpty()) {
      addStoredDeclaredValues(rows, dictionary, hashes);
    }
  }

  /**
   * Returns what a row adds to its hour's digest. For a winner without a time of saving, that is
   * its body hash.
   */
  public static long computeDigestTerm(long bodyHash, long savedAtMs, boolean isSuperseded) {
    long term = savedAtMs == Event.UNKNOWN_SAVE_TIME ? bodyHash : addField(bodyHash, savedAtMs);
    return isSuperseded ? addField(term, -1) : term;
  }

  /** The third step of {@link #hashRows}, which changes only the hashes of rows with a reason. */
  public static void addReasons(RowBuffer rows, Dictionary dictionary, long[] hashes) {
    if (!rows.hasHeaderBits(-1L << Integer.SIZE)) {
      return;
    }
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
    long[] hashes = Arrays.copyOf(batch.getAdvertisers(), batch.getRowCount());
    IdentityHasher.hashRows(rows, hashes);

    long[][] tupleHashes = hashTuples(batch);
    int[] targetRows = IntStream.range(0, hashes.length).toArray();
    addTupleHashes(batch, 0, tupleHashes, targetRows, hashes);
    addHeadersAndAmounts(rows, hashes);
    for (int row = 0; batch.hasReasons() && row < hashes.length; row++) {
      byte[] reason = batch.getReason(row).getBytes(StandardCharsets.UTF_8);
      if (reason.length > 0) {
        hashes[row] = addField(hashes[row], GroupDictionary.hashTuple(reason));
      }
    }
    addDeclaredValues(batch, 0, tupleHashes, targetRows, hashes);
    return hashes;
  }

  /** Returns, for each group index, the hash of each of the batch's tuples. */
  public static long[][] hashTuples(EventBatch batch) {
    long[][] tupleHashes = new long[batch.listGroups().size()][];
    for (DimensionGroup group : batch.listGroups()) {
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

  /** The last step of {@link #hashRows}, with the arguments of {@link #addTupleHashes}. */
  public static void addDeclaredValues(
      EventBatch batch, int startRow, long[][] tupleHashes, int[] targetRows, long[] hashes) {
    DeclaredColumns columns = batch.getDeclaredColumns();
    if (columns.isEmpty()) {
      return;
    }
    long[] termSums = new long[targetRows.length];
    for (DimensionGroup group : columns.listGroups()) {
      int[] codes = batch.getCodes(group);
      long[] terms = new long[tupleHashes[group.getIndex()].length];
      for (int code = 1; code < terms.length; code++) {
        terms[code] = computeTerm(group.getIndex(), tupleHashes[group.getIndex()][code]);
      }
      for (int index = 0; index < termSums.length; index++) {
        termSums[index] += terms[codes[startRow + index]];
      }
    }
    for (Measure amount : columns.listAmounts()) {
      long[] values = batch.getAmounts(amount);
      for (int index = 0; index < termSums.length; index++) {
        termSums[index] += computeAmountTerm(amount, values[startRow + index]);
      }
    }
    for (int index = 0; index < termSums.length; index++) {
      hashes[targetRows[index]] = addTerms(hashes[targetRows[index]], termSums[index]);
    }
  }

  private static void addStoredDeclaredValues(
      RowBuffer rows, Dictionary dictionary, long[] hashes) {
    long[] termSums = new long[rows.getRowCount()];
    long[] values = new long[termSums.length];
    int[] codes = new int[termSums.length];
    for (DimensionGroup group : rows.getDeclaredColumns().listGroups()) {
      rows.readCodes(group, codes);
      dictionary.getGroup(group).readTupleHashes(codes, codes.length, values);
      int fieldNumber = group.getIndex();
      for (int row = 0; row < termSums.length; row++) {
        // The mask omits a default without a branch, which the data would make unpredictable.
        termSums[row] += computeTerm(fieldNumber, values[row]) & (-(long) codes[row] >> 63);
      }
    }
    for (Measure amount : rows.getDeclaredColumns().listAmounts()) {
      rows.readColumn(rows.findAmountWord(amount), 0, values.length, values, 0);
      for (int row = 0; row < termSums.length; row++) {
        termSums[row] += computeAmountTerm(amount, values[row]);
      }
    }
    for (int row = 0; row < termSums.length; row++) {
      hashes[row] = addTerms(hashes[row], termSums[row]);
    }
  }

  /** Terms are added up, so each depends on its field's number, and not on which others exist. */
  private static long computeTerm(int fieldNumber, long value) {
    return addField(RowBuffer.mixHash(fieldNumber, -1), value);
  }

  private static long computeAmountTerm(Measure amount, long value) {
    return computeTerm(-amount.getAmountNumber(), value) & ((value | -value) >> 63);
  }

  private static long addTerms(long hash, long termSum) {
    return termSum == 0 ? hash : addField(hash, termSum);
  }

  /** The second step of {@link #hashRows}. */
  public static void addHeadersAndAmounts(RowBuffer rows, long[] hashes) {
    addHeadersAndAmounts(rows, new long[rows.getRowCount()], hashes);
  }

  private static void addHeadersAndAmounts(RowBuffer rows, long[] scratch, long[] hashes) {
    int count = rows.getRowCount();
    rows.readColumn(RowBuffer.HEADER_WORD, scratch);
    for (int row = 0; row < count; row++) {
      hashes[row] = RowBuffer.mixHash(hashes[row], RowBuffer.removeReason(scratch[row]));
    }
    rows.readColumn(RowBuffer.COST_WORD, scratch);
    IdentityHasher.mixValues(scratch, count, hashes);
    rows.readColumn(RowBuffer.REVENUE_WORD, scratch);
    for (int row = 0; row < count; row++) {
      hashes[row] = addField(hashes[row], scratch[row]);
    }
  }
}
