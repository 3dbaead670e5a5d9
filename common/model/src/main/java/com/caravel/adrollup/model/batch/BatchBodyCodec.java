package com.caravel.adrollup.model.batch;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIds;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Tuples;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes and reads the uncompressed body that {@link BatchCodec} specifies. */
final class BatchBodyCodec {
  private static final byte SAVED_TIME_TAG = 1;
  private static final byte REASON_TAG = 2;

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
      TupleTable tuples = batch.getTuples(group);
      target.putInt(tuples.getTupleCount());
      writer.writeSlices(tuples.getBytes(), tuples.getOffsets(), tuples.getTupleCount());
      writer.writeInts(batch.getCodes(group), rowCount);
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

  /** Reads a body whose rows were saved at savedAtMs, unless it has their own times. */
  static EventBatch readBody(ByteBuffer body, int rowCount, long savedAtMs) {
    ColumnReader reader = new ColumnReader(body);
    BatchColumns columns = new BatchColumns(rowCount);
    reader.readLongs(columns.eventTimesMs);
    reader.readLongs(columns.costMicros);
    reader.readLongs(columns.revenueMicros);
    reader.readInts("revision", columns.revisions, Event.MAX_REVISION);
    readFlags(reader, columns);
    List<TupleTable> tables = new ArrayList<>(DimensionGroup.COUNT);
    for (DimensionGroup group : DimensionGroup.ALL) {
      TupleTable tuples = readTuples(reader, group);
      reader.readInts(
          "tupleCode", columns.codesByGroup[group.getIndex()], tuples.getTupleCount() - 1);
      tables.add(tuples);
    }
    readIds(reader, columns);
    Arrays.fill(columns.savedTimesMs, savedAtMs);
    for (int tag = reader.readTag(0, REASON_TAG); tag != 0; tag = reader.readTag(tag, REASON_TAG)) {
      if (tag == SAVED_TIME_TAG) {
        reader.readLongs(columns.savedTimesMs);
      } else {
        readReasons(reader, columns);
      }
    }
    return new EventBatch(rowCount, columns, tables);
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

  private static void readFlags(ColumnReader reader, BatchColumns columns) {
    int[] flags = new int[columns.getRowCapacity()];
    reader.readInts("flags", flags, 2 * EventType.BUILT_IN_COUNT - 1);
    for (int row = 0; row < flags.length; row++) {
      columns.typeCodes[row] = (byte) (flags[row] >> 1);
      columns.voidFlags[row] = (flags[row] & 1) != 0;
    }
  }

  private static TupleTable readTuples(ColumnReader reader, DimensionGroup group) {
    int tupleCount = reader.readCount("tupleCount");
    int[] offsets = new int[tupleCount + 1];
    byte[] bytes = reader.readSlices("tupleLength", offsets, Tuples.MAX_TUPLE_BYTES);
    for (int code = 0; code < tupleCount; code++) {
      if (!Tuples.isWellFormed(group, bytes, offsets[code], offsets[code + 1])) {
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
