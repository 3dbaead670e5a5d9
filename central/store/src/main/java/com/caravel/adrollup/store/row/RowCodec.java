package com.caravel.adrollup.store.row;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.batch.EventBatchBuilder;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.IdentityHash;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.store.column.LittleEndian;
import com.caravel.adrollup.store.dictionary.Dictionary;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Converts between {@link EventBatch} rows and {@link RowBuffer} rows. */
public final class RowCodec {
  private static final int ID_TAG_MASK = 7;

  private RowCodec() {}

  /** Returns the number of words that the longest id in the rows [startRow, endRow) needs. */
  public static int countIdWords(EventBatch batch, int startRow, int endRow) {
    int[] idOffsets = batch.getIdOffsets();
    int maxIdLength = 0;
    for (int row = startRow; row < endRow; row++) {
      maxIdLength = Math.max(maxIdLength, idOffsets[row + 1] - idOffsets[row] - 1);
    }
    return Math.ceilDiv(maxIdLength, Long.BYTES);
  }

  /**
   * Encodes row (startRow + i) of batch as row targetRows[i] of target, which must be zeroed and
   * have the batch's declared columns. Leaves out the reasons.
   *
   * @param storeCodes for each group index, the store's code of each of the batch's tuple codes
   */
  public static void encodeRows(
      EventBatch batch, int startRow, int[][] storeCodes, int[] targetRows, RowBuffer target) {
    encodeScalarFields(batch, startRow, targetRows, target);
    int[] adCodes = batch.getCodes(DimensionGroup.AD);
    int[] inventoryCodes = batch.getCodes(DimensionGroup.INVENTORY);
    int[] geoCodes = batch.getCodes(DimensionGroup.GEO);
    int[] clientCodes = batch.getCodes(DimensionGroup.CLIENT);
    for (int index = 0; index < targetRows.length; index++) {
      int batchRow = startRow + index;
      target.setTupleCodes(
          targetRows[index],
          storeCodes[0][adCodes[batchRow]],
          storeCodes[1][inventoryCodes[batchRow]],
          storeCodes[2][geoCodes[batchRow]],
          storeCodes[3][clientCodes[batchRow]]);
    }
    if (!batch.getDeclaredColumns().isEmpty()) {
      encodeDeclaredValues(batch, startRow, storeCodes, targetRows, target);
    }
  }

  /** Encodes all rows of batch in their order, without tuple codes and declared columns. */
  public static RowBuffer encodeWithoutTuples(EventBatch batch) {
    int rowCount = batch.getRowCount();
    RowBuffer rows = new RowBuffer(countIdWords(batch, 0, rowCount), rowCount);
    rows.setRowCount(rowCount);
    encodeScalarFields(batch, 0, IntStream.range(0, rowCount).toArray(), rows);
    return rows;
  }

  private static void encodeScalarFields(
      EventBatch batch, int startRow, int[] targetRows, RowBuffer target) {
    encodeHeadersAndIds(batch, startRow, targetRows, target);
    target.scatterColumn(RowBuffer.TIME_WORD, batch.getEventTimesMs(), startRow, targetRows);
    target.scatterColumn(RowBuffer.COST_WORD, batch.getCostMicros(), startRow, targetRows);
    target.scatterColumn(RowBuffer.REVENUE_WORD, batch.getRevenueMicros(), startRow, targetRows);
    target.scatterColumn(RowBuffer.SAVED_TIME_WORD, batch.getSavedTimesMs(), startRow, targetRows);
  }

  /** Adds one row, whose codes belong to dictionary, to target. */
  public static void decodeRow(
      RowBuffer rows, int row, Dictionary dictionary, EventBatchBuilder target) {
    byte[] id = decodeId(rows, row);
    target.setEncodedId(id, 0, id.length);
    for (DimensionGroup group : DimensionGroup.ALL) {
      byte[] tuple = dictionary.getGroup(group).getTuple(rows.getTupleCode(row, group.getIndex()));
      target.setTuple(group, tuple, 0, tuple.length);
    }
    for (DimensionGroup group : rows.getDeclaredColumns().listGroups()) {
      int code = rows.getTupleCode(row, group.getIndex());
      if (code != 0) {
        byte[] tuple = dictionary.getGroup(group).getTuple(code);
        target.setValue(group, tuple, 0, tuple.length);
      }
    }
    for (Measure amount : rows.getDeclaredColumns().listAmounts()) {
      target.setAmount(amount, rows.getWord(row, rows.findAmountWord(amount)));
    }
    target.setReason(dictionary.getReason(rows.getReasonCode(row)));
    target.setSavedAtMs(rows.getSavedAtMs(row));
    target.finishRow(
        rows.getTimeMs(row),
        rows.getTypeCode(row),
        rows.getWord(row, RowBuffer.COST_WORD),
        rows.getWord(row, RowBuffer.REVENUE_WORD),
        rows.getRevision(row),
        rows.isVoid(row));
  }

  public static Event decodeEvent(RowBuffer rows, int row, Dictionary dictionary) {
    EventBatchBuilder builder = new EventBatchBuilder();
    decodeRow(rows, row, dictionary, builder);
    return builder.build().getEvent(0);
  }

  /** Returns the row's id in the form of {@link EventIds}. */
  public static byte[] decodeId(RowBuffer rows, int row) {
    int length = rows.getIdLength(row);
    byte[] id = new byte[1 + length];
    id[0] =
        (byte) ((rows.getWord(row, RowBuffer.HEADER_WORD) >>> RowBuffer.TYPE_BITS) & ID_TAG_MASK);
    for (int start = 0; start < length; start += Long.BYTES) {
      long word = rows.getWord(row, RowBuffer.FIRST_ID_WORD + start / Long.BYTES);
      for (int position = Math.min(length, start + Long.BYTES); position > start; position--) {
        id[position] = (byte) word;
        word >>>= Byte.SIZE;
      }
    }
    return id;
  }

  /** Replaces the codes of all rows by those of target, adding the tuples that it lacks. */
  public static void recodeRows(RowBuffer rows, Dictionary source, Dictionary target) {
    recodeRows(rows, 0, source, target);
  }

  /** Recodes only the rows from startRow on. */
  static void recodeRows(RowBuffer rows, int startRow, Dictionary source, Dictionary target) {
    if (target.keepsCodesOf(source)) {
      return;
    }
    for (int row = startRow; row < rows.getRowCount(); row++) {
      rows.setReasonCode(row, target.internReason(source.getReason(rows.getReasonCode(row))));
    }
    for (DimensionGroup group :
        DimensionGroup.listWithDeclared(rows.getDeclaredColumns().groupCount())) {
      for (int row = startRow; row < rows.getRowCount(); row++) {
        int code = rows.getTupleCode(row, group.getIndex());
        if (code != 0 || !group.isDeclared()) {
          byte[] tuple = source.getGroup(group).getTuple(code);
          rows.setTupleCode(row, group.getIndex(), target.requireGroup(group).internTuple(tuple));
        }
      }
    }
  }

  /** Returns whether a row of advertiser belongs to the shard of range. */
  public static boolean isInHashRange(RowBuffer rows, int row, long advertiser, HashRange range) {
    if (range.equals(HashRange.FULL)) {
      return true;
    }
    byte[] id = decodeId(rows, row);
    return range.contains(
        IdentityHash.compute(
            advertiser, rows.getTypeCode(row), rows.getTimeMs(row), id, 0, id.length));
  }

  private static void encodeDeclaredValues(
      EventBatch batch, int startRow, int[][] storeCodes, int[] targetRows, RowBuffer target) {
    List<DimensionGroup> groups = batch.getDeclaredColumns().listGroups();
    long[] words = new long[targetRows.length];
    for (int index = 0; index < groups.size(); index += 2) {
      Arrays.fill(words, 0);
      for (DimensionGroup group : groups.subList(index, Math.min(index + 2, groups.size()))) {
        int[] codes = batch.getCodes(group);
        int[] translation = storeCodes[group.getIndex()];
        int shift = (group.getIndex() & 1) * Integer.SIZE;
        for (int row = 0; row < words.length; row++) {
          words[row] |= (long) translation[codes[startRow + row]] << shift;
        }
      }
      target.scatterColumn(target.findCodeWord(groups.get(index).getIndex()), words, 0, targetRows);
    }
    for (Measure amount : batch.getDeclaredColumns().listAmounts()) {
      target.scatterColumn(
          target.findAmountWord(amount), batch.getAmounts(amount), startRow, targetRows);
    }
  }

  private static void encodeHeadersAndIds(
      EventBatch batch, int startRow, int[] targetRows, RowBuffer rows) {
    byte[] idBytes = batch.getIdBytes();
    int[] idOffsets = batch.getIdOffsets();
    byte[] typeCodes = batch.getTypeCodes();
    int[] revisions = batch.getRevisions();
    boolean[] voidFlags = batch.getVoidFlags();
    for (int index = 0; index < targetRows.length; index++) {
      int batchRow = startRow + index;
      int row = targetRows[index];
      int position = idOffsets[batchRow] + 1;
      int end = idOffsets[batchRow + 1];
      long header =
          RowBuffer.encodeType(typeCodes[batchRow])
              | (idBytes[position - 1] << RowBuffer.TYPE_BITS)
              | ((end - position) << RowBuffer.ID_LENGTH_SHIFT)
              | ((voidFlags[batchRow] ? 1 : 0) << RowBuffer.VOID_SHIFT)
              | (revisions[batchRow] << RowBuffer.REVISION_SHIFT);
      rows.setWord(row, RowBuffer.HEADER_WORD, header);
      int word = RowBuffer.FIRST_ID_WORD;
      for (; position + Long.BYTES <= end; position += Long.BYTES) {
        rows.setWord(row, word++, Long.reverseBytes(LittleEndian.getLong(idBytes, position)));
      }
      if (position < end) {
        long lastWord = 0;
        for (; position < end; position++) {
          lastWord = (lastWord << Byte.SIZE) | (idBytes[position] & 0xFF);
        }
        rows.setWord(row, word, lastWord);
      }
    }
  }
}
