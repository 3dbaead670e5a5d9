package com.caravel.adrollup.model.batch;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIds;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.event.Tuples;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Writes and reads the uncompressed body that {@link BatchCodec} specifies. */
final class BatchBodyCodec {
  private static final byte SAVED_TIME_TAG = 1;
  private static final byte REASON_TAG = 2;
  private static final byte DIMENSIONS_TAG = 3;
  private static final byte AMOUNTS_TAG = 4;

  private BatchBodyCodec() {}

  /** Writes batch to target. The body is never longer than the batch's estimated heap size. */
  static void writeBody(EventBatch batch, ByteBuffer target) {
    int rowCount = batch.getRowCount();
    ColumnWriter writer = new ColumnWriter(target);
    writer.writeLongs(batch.getEventTimesMs(), rowCount);
    writer.writeLongs(batch.getCostMicros(), rowCount);
    writer.writeLongs(batch.getRevenueMicros(), rowCount);
    writer.writeInts(batch.getRevisions(), rowCount);
    writer.writeInts(packFlags(batch), rowCount);
    for (DimensionGroup group : DimensionGroup.ALL) {
      writeGroup(batch, group, target);
    }
    writer.writeSlices(batch.getIdBytes(), batch.getIdOffsets(), rowCount);
  }

  /** Appends the optional columns in which batch has values, and returns whether it has any. */
  static boolean writeOptionalColumns(EventBatch batch, ByteBuffer target) {
    int rowCount = batch.getRowCount();
    int startPosition = target.position();
    ColumnWriter writer = new ColumnWriter(target);
    if (Arrays.stream(batch.getSavedTimesMs(), 0, rowCount)
        .anyMatch(timeMs -> timeMs != Event.UNKNOWN_SAVE_TIME)) {
      target.put(SAVED_TIME_TAG);
      writer.writeLongs(batch.getSavedTimesMs(), rowCount);
    }
    if (batch.hasReasons()) {
      ByteArrayOutputStream reasons = new ByteArrayOutputStream();
      int[] offsets = new int[rowCount + 1];
      for (int row = 0; row < rowCount; row++) {
        reasons.writeBytes(batch.getReason(row).getBytes(StandardCharsets.UTF_8));
        offsets[row + 1] = reasons.size();
      }
      target.put(REASON_TAG);
      writer.writeSlices(reasons.toByteArray(), offsets, rowCount);
    }
    return target.position() > startPosition;
  }

  /** Appends the declared columns in which batch has values, and returns whether it has any. */
  static boolean writeDeclaredColumns(EventBatch batch, ByteBuffer target) {
    DeclaredColumns declared = batch.getDeclaredColumns();
    if (declared.isEmpty()) {
      return false;
    }
    int rowCount = batch.getRowCount();
    List<DimensionGroup> groups =
        declared.listGroups().stream()
            .filter(group -> batch.getTuples(group).getTupleCount() > 1)
            .toList();
    if (!groups.isEmpty()) {
      target.put(DIMENSIONS_TAG).put((byte) groups.size());
      groups.forEach(group -> writeGroup(batch, group, target.put((byte) group.getIndex())));
    }
    List<Measure> amounts =
        declared.listAmounts().stream()
            .filter(
                amount ->
                    Arrays.stream(batch.getAmounts(amount), 0, rowCount)
                        .anyMatch(value -> value != 0))
            .toList();
    if (!amounts.isEmpty()) {
      target.put(AMOUNTS_TAG).put((byte) amounts.size());
      for (Measure amount : amounts) {
        new ColumnWriter(target.put((byte) amount.getAmountNumber()))
            .writeLongs(batch.getAmounts(amount), rowCount);
      }
    }
    return !groups.isEmpty() || !amounts.isEmpty();
  }

  /**
   * Reads a body whose rows were saved at savedAtMs, unless it has their own times. It may have
   * declared fields if allowsDeclared.
   */
  static EventBatch readBody(
      ByteBuffer body, int rowCount, long savedAtMs, boolean allowsDeclared) {
    ColumnReader reader = new ColumnReader(body);
    BatchColumns columns = new BatchColumns(rowCount);
    reader.readLongs(columns.eventTimesMs);
    reader.readLongs(columns.costMicros);
    reader.readLongs(columns.revenueMicros);
    reader.readInts("revision", columns.revisions, Event.MAX_REVISION);
    readFlags(reader, columns, allowsDeclared ? EventType.MAX_COUNT : EventType.BUILT_IN_COUNT);
    List<TupleTable> tables = new ArrayList<>(DimensionGroup.COUNT);
    for (DimensionGroup group : DimensionGroup.ALL) {
      tables.add(readGroup(reader, group, columns));
    }
    readIds(reader, columns);
    Arrays.fill(columns.savedTimesMs, savedAtMs);
    int maxTag = allowsDeclared ? AMOUNTS_TAG : REASON_TAG;
    for (int tag = reader.readTag(0, maxTag); tag != 0; tag = reader.readTag(tag, maxTag)) {
      switch (tag) {
        case SAVED_TIME_TAG -> reader.readLongs(columns.savedTimesMs);
        case REASON_TAG -> readReasons(reader, columns);
        case DIMENSIONS_TAG -> readDeclaredGroups(reader, columns, tables);
        default -> readDeclaredAmounts(reader, columns);
      }
    }
    return new EventBatch(rowCount, columns, tables);
  }

  private static void writeGroup(EventBatch batch, DimensionGroup group, ByteBuffer target) {
    TupleTable tuples = batch.getTuples(group);
    ColumnWriter writer = new ColumnWriter(target.putInt(tuples.getTupleCount()));
    writer.writeSlices(tuples.getBytes(), tuples.getOffsets(), tuples.getTupleCount());
    writer.writeInts(batch.getCodes(group), batch.getRowCount());
  }

  private static TupleTable readGroup(
      ColumnReader reader, DimensionGroup group, BatchColumns columns) {
    TupleTable tuples = readTuples(reader, group);
    reader.readInts("tupleCode", columns.requireCodes(group), tuples.getTupleCount() - 1);
    return tuples;
  }

  private static void readDeclaredGroups(
      ColumnReader reader, BatchColumns columns, List<TupleTable> tables) {
    for (int remaining = readNumber(reader, 0, DimensionGroup.MAX_DECLARED_COUNT);
        remaining > 0;
        remaining--) {
      DimensionGroup group =
          DimensionGroup.ofIndex(
              readNumber(reader, tables.size() - 1, DimensionGroup.MAX_COUNT - 1));
      checkDeclaredSize(columns, (group.getDeclaredIndex() + 1) * Integer.BYTES);
      tables.addAll(Collections.nCopies(group.getIndex() - tables.size(), TupleTable.DEFAULT_ONLY));
      tables.add(readGroup(reader, group, columns));
    }
  }

  private static void readDeclaredAmounts(ColumnReader reader, BatchColumns columns) {
    int number = Measure.BUILT_IN_AMOUNT_COUNT - 1;
    for (int remaining = readNumber(reader, 0, Measure.MAX_DECLARED_AMOUNT_COUNT);
        remaining > 0;
        remaining--) {
      number = readNumber(reader, number, Measure.MAX_AMOUNT_COUNT - 1);
      Measure amount = Measure.ofAmount(number);
      checkDeclaredSize(columns, (amount.getDeclaredIndex() + 1) * Long.BYTES);
      reader.readLongs(columns.requireAmounts(amount));
    }
  }

  /** Reads one byte that exceeds previous and is at most maximum. */
  private static int readNumber(ColumnReader reader, int previous, int maximum) {
    int number = reader.readTag(previous, maximum);
    return CorruptBatchException.checkRange("columnNumber", number, 1, maximum);
  }

  /**
   * A constant column takes no bytes for each row, so the body's length does not bound its size.
   */
  private static void checkDeclaredSize(BatchColumns columns, int rowBytes) {
    CorruptBatchException.checkRange(
        "rowCount", columns.getRowCapacity(), 0, BatchCodec.MAX_BATCH_BYTES / rowBytes);
  }

  private static int[] packFlags(EventBatch batch) {
    byte[] typeCodes = batch.getTypeCodes();
    boolean[] voidFlags = batch.getVoidFlags();
    int[] flags = new int[batch.getRowCount()];
    for (int row = 0; row < flags.length; row++) {
      flags[row] = 2 * typeCodes[row] + (voidFlags[row] ? 1 : 0);
    }
    return flags;
  }

  private static void readFlags(ColumnReader reader, BatchColumns columns, int typeCount) {
    int[] flags = new int[columns.getRowCapacity()];
    reader.readInts("flags", flags, 2 * typeCount - 1);
    for (int row = 0; row < flags.length; row++) {
      columns.typeCodes[row] = (byte) (flags[row] >> 1);
      columns.voidFlags[row] = (flags[row] & 1) != 0;
    }
  }

  private static TupleTable readTuples(ColumnReader reader, DimensionGroup group) {
    int tupleCount = reader.readCount("tupleCount");
    CorruptBatchException.checkRange(
        "tupleCount", tupleCount, group.isDeclared() ? 1 : 0, Integer.MAX_VALUE);
    int[] offsets = new int[tupleCount + 1];
    byte[] bytes = reader.readSlices("tupleLength", offsets, Tuples.MAX_TUPLE_BYTES);
    for (int code = 0; code < tupleCount; code++) {
      boolean isDefault = offsets[code] == offsets[code + 1];
      if (!Tuples.isWellFormed(group, bytes, offsets[code], offsets[code + 1])
          || (group.isDeclared() && isDefault != (code == 0))) {
        throw new CorruptBatchException(
            "the tuple with code=%d of group=%s is malformed".formatted(code, group));
      }
    }
    return new TupleTable(tupleCount, bytes, offsets);
  }

  private static void readIds(ColumnReader reader, BatchColumns columns) {
    int[] offsets = columns.idOffsets;
    columns.idBytes = reader.readSlices("idLength", offsets, EventIds.MAX_ENCODED_BYTES);
    for (int row = 0; row < columns.getRowCapacity(); row++) {
      if (!EventIds.isWellFormed(columns.idBytes, offsets[row], offsets[row + 1])) {
        throw new CorruptBatchException("the id of row=%d is malformed".formatted(row));
      }
    }
  }

  private static void readReasons(ColumnReader reader, BatchColumns columns) {
    int[] offsets = new int[columns.getRowCapacity() + 1];
    ByteBuffer bytes =
        ByteBuffer.wrap(reader.readSlices("reasonLength", offsets, Event.MAX_REASON_BYTES));
    CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
    for (int row = 0; row < columns.getRowCapacity(); row++) {
      try {
        columns.setReason(
            row,
            decoder.decode(bytes.slice(offsets[row], offsets[row + 1] - offsets[row])).toString());
      } catch (CharacterCodingException e) {
        throw new CorruptBatchException("the reason of row=%d is not UTF-8".formatted(row), e);
      }
    }
  }
}
