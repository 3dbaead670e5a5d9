package com.caravel.adrollup.model.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIds;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.event.Tuples;
import java.util.Arrays;

/**
 * Accumulates rows for an {@link EventBatch}. Not thread-safe. Its buffers start small, and {@link
 * #clear} retains them.
 *
 * <p>To add a row without allocation, set its id and its four tuples in any order, then call {@link
 * #finishRow}. Declared values are optional. All byte ranges are copied.
 */
public final class EventBatchBuilder {
  private static final int ID_BIT = 1 << DimensionGroup.COUNT;
  private static final int ALL_PART_BITS = 2 * ID_BIT - 1;

  /** By group index. Only the first {@link #getGroupCount} are in use; the others are empty. */
  private TupleDictionary[] dictionaries = new TupleDictionary[DimensionGroup.COUNT];

  private BatchColumns columns = new BatchColumns(8);
  private int rowCount;

  /** The parts of the unfinished row that are set: one bit per group index, and ID_BIT. */
  private int assignedPartBits;

  private long savedAtMs;

  public EventBatchBuilder() {
    Arrays.setAll(dictionaries, groupIndex -> new TupleDictionary());
  }

  public EventBatchBuilder addEvent(Event event) {
    byte[] idText = event.eventId().getBytes(UTF_8);
    setIdText(idText, 0, idText.length);
    for (DimensionGroup group : DimensionGroup.ALL) {
      byte[] tuple = Tuples.encode(event, group);
      setTuple(group, tuple, 0, tuple.length);
    }
    for (DimensionGroup group : event.declared().listGroups()) {
      byte[] tuple = event.declared().getTuple(group);
      setValue(group, tuple, 0, tuple.length);
    }
    event.declared().listAmounts().forEach(amount -> setAmount(amount, event.getMeasure(amount)));
    setReason(event.reason());
    setSavedAtMs(event.savedAtMs());
    finishRow(
        event.eventTimeMs(),
        event.type().getCode(),
        event.costMicros(),
        event.revenueMicros(),
        event.revision(),
        event.isVoid());
    return this;
  }

  /** Adds a copy of one row of source. */
  public void addRow(EventBatch source, int row) {
    setEncodedId(source.getIdBytes(), source.getIdOffsets()[row], source.getIdOffsets()[row + 1]);
    for (DimensionGroup group : DimensionGroup.ALL) {
      TupleTable tuples = source.getTuples(group);
      int code = source.getCodes(group)[row];
      setTuple(group, tuples.getBytes(), tuples.getStart(code), tuples.getEnd(code));
    }
    DeclaredColumns declared = source.getDeclaredColumns();
    if (!declared.isEmpty()) {
      setDeclaredValues(source, row, declared);
    }
    setReason(source.getReason(row));
    setSavedAtMs(source.getSavedTimesMs()[row]);
    finishRow(
        source.getEventTimesMs()[row],
        source.getTypeCodes()[row],
        source.getCostMicros()[row],
        source.getRevenueMicros()[row],
        source.getRevisions()[row],
        source.getVoidFlags()[row]);
  }

  /** Sets the unfinished row's id from the UTF-8 text utf8[start, end). */
  public void setIdText(byte[] utf8, int start, int end) {
    int idStart = reserveId();
    columns.idOffsets[rowCount + 1] = EventIds.encode(utf8, start, end, columns.idBytes, idStart);
    assignedPartBits |= ID_BIT;
  }

  /** Sets the unfinished row's id from bytes[start, end), in the form of {@link EventIds}. */
  public void setEncodedId(byte[] bytes, int start, int end) {
    int idStart = reserveId();
    System.arraycopy(bytes, start, columns.idBytes, idStart, end - start);
    columns.idOffsets[rowCount + 1] = idStart + end - start;
    assignedPartBits |= ID_BIT;
  }

  /**
   * Sets the unfinished row's tuple of group from bytes[start, end), in the form of {@link Tuples}.
   */
  public void setTuple(DimensionGroup group, byte[] bytes, int start, int end) {
    int position = getTupleStart(group);
    System.arraycopy(bytes, start, reserveTuple(group), position, end - start);
    finishTuple(group, position + end - start);
  }

  /**
   * Returns an array into which the unfinished row's tuple of group may be written directly, from
   * {@link #getTupleStart} on. {@link #finishTuple} then sets it.
   */
  public byte[] reserveTuple(DimensionGroup group) {
    return dictionaries[group.getIndex()].reserveQueueBytes();
  }

  public int getTupleStart(DimensionGroup group) {
    return dictionaries[group.getIndex()].getQueueEnd();
  }

  public void finishTuple(DimensionGroup group, int end) {
    dictionaries[group.getIndex()].queueTuple(
        end, rowCount, columns.codesByGroup[group.getIndex()]);
    assignedPartBits |= 1 << group.getIndex();
  }

  /**
   * Sets the unfinished row's value of a declared group, in the form of {@link Tuples}. Optional.
   */
  public void setValue(DimensionGroup group, byte[] bytes, int start, int end) {
    if (start < end) {
      Tuples.checkValueLength(end - start);
      int code = requireDictionary(group).internTuple(bytes, start, end);
      columns.codesByGroup[group.getIndex()][rowCount] = code;
    }
  }

  /** Works like {@link #setValue} for an integer dimension. */
  public void setInteger(DimensionGroup group, long value) {
    if (value != 0) {
      int code = requireDictionary(group).internInteger(value);
      columns.codesByGroup[group.getIndex()][rowCount] = code;
    }
  }

  /** Sets the unfinished row's value of a declared amount. Optional. */
  public void setAmount(Measure amount, long value) {
    if (value != 0) {
      columns.requireAmounts(amount)[rowCount] = value;
    }
  }

  /** Sets the unfinished row's reason, of at most {@link Event#MAX_REASON_BYTES}. Optional. */
  public void setReason(String reason) {
    columns.setReason(rowCount, reason);
  }

  /** Sets the unfinished row's time of saving. Optional. */
  public void setSavedAtMs(long savedAtMs) {
    this.savedAtMs = savedAtMs;
  }

  /** Completes the row whose id and four tuples have been set. */
  public void finishRow(
      long eventTimeMs,
      int typeCode,
      long costMicros,
      long revenueMicros,
      int revision,
      boolean isVoid) {
    if (assignedPartBits != ALL_PART_BITS
        || typeCode < 0
        || typeCode >= EventType.MAX_COUNT
        || revision < 0
        || revision > Event.MAX_REVISION) {
      throw new IllegalArgumentException(
          "Incomplete or invalid row: assignedPartBits=%d (expected %d), typeCode=%d, revision=%d"
              .formatted(assignedPartBits, ALL_PART_BITS, typeCode, revision));
    }
    columns.eventTimesMs[rowCount] = eventTimeMs;
    columns.typeCodes[rowCount] = (byte) typeCode;
    columns.costMicros[rowCount] = costMicros;
    columns.revenueMicros[rowCount] = revenueMicros;
    columns.revisions[rowCount] = revision;
    columns.voidFlags[rowCount] = isVoid;
    columns.savedTimesMs[rowCount] = savedAtMs;
    savedAtMs = Event.UNKNOWN_SAVE_TIME;
    assignedPartBits = 0;
    if (++rowCount == columns.getRowCapacity()) {
      columns = columns.copyRows(rowCount, 2 * rowCount);
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns an upper bound of the size of the rows and tuples added so far, before encoding. */
  public long getByteCount() {
    long byteCount = columns.getByteCount(rowCount);
    for (TupleDictionary dictionary : dictionaries) {
      byteCount += dictionary.getByteCount();
    }
    return byteCount;
  }

  /** Returns a copy of the finished rows. The builder is unchanged. */
  public EventBatch build() {
    internQueuedTuples();
    return new EventBatch(
        rowCount,
        columns.copyRows(rowCount, rowCount),
        Arrays.stream(dictionaries, 0, getGroupCount()).map(TupleDictionary::copyTable).toList());
  }

  /** Removes all rows and tuples. */
  public void clear() {
    for (int groupIndex = 0; groupIndex < getGroupCount(); groupIndex++) {
      dictionaries[groupIndex].clear();
    }
    columns.clearOptionalColumns();
    savedAtMs = Event.UNKNOWN_SAVE_TIME;
    rowCount = 0;
    assignedPartBits = 0;
  }

  /** Returns a batch that shares this builder's oversized arrays, valid until the next change. */
  EventBatch createView() {
    internQueuedTuples();
    return new EventBatch(
        rowCount,
        columns,
        Arrays.stream(dictionaries, 0, getGroupCount()).map(TupleDictionary::createView).toList());
  }

  private void internQueuedTuples() {
    for (int groupIndex = 0; groupIndex < getGroupCount(); groupIndex++) {
      dictionaries[groupIndex].internQueuedTuples(columns.codesByGroup[groupIndex]);
    }
  }

  /** Makes room for the unfinished row's id, and returns its start offset. */
  private int reserveId() {
    int idStart = columns.idOffsets[rowCount];
    int requiredLength = idStart + EventIds.MAX_ENCODED_BYTES;
    if (requiredLength > columns.idBytes.length) {
      columns.idBytes = Arrays.copyOf(columns.idBytes, Math.multiplyExact(2, requiredLength));
    }
    return idStart;
  }

  private int getGroupCount() {
    return columns.codesByGroup.length;
  }

  private void setDeclaredValues(EventBatch source, int row, DeclaredColumns declared) {
    for (DimensionGroup group : declared.listGroups()) {
      TupleTable tuples = source.getTuples(group);
      int code = source.getCodes(group)[row];
      setValue(group, tuples.getBytes(), tuples.getStart(code), tuples.getEnd(code));
    }
    declared.listAmounts().forEach(amount -> setAmount(amount, source.getAmounts(amount)[row]));
  }

  private TupleDictionary requireDictionary(DimensionGroup group) {
    if (group.getIndex() >= getGroupCount()) {
      addGroups(group);
    }
    return dictionaries[group.getIndex()];
  }

  /** Starts the declared groups up to lastGroup, each with its default as code 0. */
  private void addGroups(DimensionGroup lastGroup) {
    int oldLength = dictionaries.length;
    dictionaries = Arrays.copyOf(dictionaries, Math.max(oldLength, lastGroup.getIndex() + 1));
    for (int index = getGroupCount(); index <= lastGroup.getIndex(); index++) {
      if (index >= oldLength) {
        dictionaries[index] = new TupleDictionary();
      }
      var _ = dictionaries[index].internTuple(new byte[0], 0, 0);
    }
    var _ = columns.requireCodes(lastGroup);
  }
}
