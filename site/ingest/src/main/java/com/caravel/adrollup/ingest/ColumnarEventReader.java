package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.model.ByteSlices;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.CorruptBatchException;
import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.batch.NamedBatch;
import com.caravel.adrollup.model.batch.TupleTable;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIds;
import com.caravel.adrollup.model.event.Tuples;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.util.Objects;

/**
 * Validates a client's columnar batch. Not thread-safe.
 *
 * <p>A batch of valid events without corrections is checked by column, each tuple once. The rows of
 * any other batch pass through {@link EventRecord}, which alone decides their errors. The client's
 * bytes are never stored.
 */
final class ColumnarEventReader {
  private final EventBatch batch;
  private final EventRecord event;
  private final byte[] scratchId = new byte[EventIds.MAX_ENCODED_BYTES];
  private final CharBuffer scratchText = CharBuffer.allocate(Dimension.MAX_VALUE_BYTES);
  private final CharsetDecoder strictDecoder = UTF_8.newDecoder();

  ColumnarEventReader(EventBatch batch, EventRecord event) {
    this.batch = batch;
    this.event = event;
  }

  /** Reads input to its end, or throws a ServiceException unless it is one well-formed batch. */
  static EventBatch readBatch(InputStream input, ReadOptions options) throws IOException {
    if (!options.ignoredFields().isEmpty()
        || options.nullText() != null
        || !options.fieldsBySourceName().isEmpty()
        || !options.defaultValues().isEmpty()
        || !options.conversions().isEmpty()) {
      throw ServiceException.invalidRequest(
          "invalid_parameter",
          "ignore_fields, null_text, map, default, map_values and time_format do not apply to "
              + BatchCodec.MEDIA_TYPE);
    }
    byte[] bytes = input.readNBytes(IngestLimits.MAX_COLUMNAR_BYTES + 1);
    if (bytes.length > IngestLimits.MAX_COLUMNAR_BYTES) {
      throw new ServiceException(
          ErrorCategory.TOO_LARGE,
          "request_too_large",
          "The batch exceeds %d bytes after decompression; send smaller requests"
              .formatted(IngestLimits.MAX_COLUMNAR_BYTES));
    }
    try {
      return resolveNames(
          NamedBatch.decode(bytes, IngestLimits.MAX_COLUMNAR_ROWS), options.schema());
    } catch (CorruptBatchException e) {
      throw ServiceException.invalidRequest("invalid_batch", String.valueOf(e.getMessage()));
    } catch (UnsupportedFormatException e) {
      throw createUnsupportedError(String.valueOf(e.getMessage()));
    }
  }

  /** Leaves unknown and staged names to NDJSON, which decides their errors for each event. */
  private static EventBatch resolveNames(NamedBatch named, InputSchema schema) {
    if (named.hasUnnamedFields()) {
      throw createUnsupportedError("The batch has a declared field without a name");
    }
    return named.renumberFields(
        field ->
            schema
                .findNumber(field)
                .orElseThrow(
                    () ->
                        createUnsupportedError(
                            "The schema has no usable field '%s'; send the events as NDJSON"
                                .formatted(field))));
  }

  /** This status makes a client repeat the request as NDJSON. */
  private static ServiceException createUnsupportedError(String detail) {
    return new ServiceException(
        ErrorCategory.UNSUPPORTED_MEDIA_TYPE, "unsupported_media_type", detail);
  }

  /** Passes all rows to sink. A row's line is its index plus one. */
  void readRows(EventRules rules, EventSink sink) throws CharacterCodingException {
    if (batch.getRowCount() > 0
        && !batch.hasReasons()
        && areRowsValid(rules)
        && DimensionGroup.ALL.stream().allMatch(this::areTuplesValid)
        && event.getSchema().listDeclaredFields().stream().allMatch(this::areValuesValid)
        && batch.hasCanonicalTuples()
        && sink.tryAcceptBatch(batch)) {
      return;
    }
    for (int row = 0; row < batch.getRowCount(); row++) {
      setFields(row);
      event.finishRecord(row + 1L, sink, () -> "");
    }
  }

  private boolean areRowsValid(EventRules rules) {
    long[] advertisers = batch.getAdvertisers();
    byte[] ids = batch.getIdBytes();
    int[] offsets = batch.getIdOffsets();
    for (int row = 0; row < advertisers.length; row++) {
      if (batch.getVoidFlags()[row]
          || batch.getSavedTimesMs()[row] != Event.UNKNOWN_SAVE_TIME
          || !EventIds.isCanonical(ids, offsets[row], offsets[row + 1], scratchId)
          || (EventIds.isText(ids, offsets[row])
              && !isUtf8(ids, offsets[row] + 1, offsets[row + 1]))
          || rules.checkEvent(
                  batch.getEventTimesMs()[row], batch.getRevisions()[row], advertisers[row])
              != null) {
        return false;
      }
    }
    return true;
  }

  private boolean areTuplesValid(DimensionGroup group) {
    TupleTable tuples = batch.getTuples(group);
    byte[] bytes = tuples.getBytes();
    int end = tuples.getEnd(tuples.getTupleCount() - 1);
    if (group.isNumeric()) {
      long signBits = 0;
      for (int index = 0; index < end / Long.BYTES; index++) {
        signBits |= Tuples.readLong(bytes, 0, index);
      }
      return signBits >= 0;
    }
    if (ByteSlices.isAscii(bytes, 0, end)) {
      return true;
    }
    for (int position = 0; position < end; ) {
      int valueStart = Tuples.findStringStart(bytes, position, 0);
      position = valueStart + Tuples.getStringLength(bytes, valueStart);
      if (!isUtf8(bytes, valueStart, position)) {
        return false;
      }
    }
    return true;
  }

  private boolean areValuesValid(EventField field) {
    if (!hasColumn(field) || field.group == null) {
      return true;
    }
    TupleTable tuples = batch.getTuples(field.group);
    byte[] bytes = tuples.getBytes();
    if (field.isString()
        && ByteSlices.isAscii(bytes, 0, tuples.getEnd(tuples.getTupleCount() - 1))) {
      return true;
    }
    for (int code = 1; code < tuples.getTupleCount(); code++) {
      if (field.isString()
          ? !isUtf8(bytes, tuples.getStart(code), tuples.getEnd(code))
          : Tuples.readDeclaredLong(bytes, tuples.getStart(code), tuples.getEnd(code)) <= 0) {
        return false;
      }
    }
    return true;
  }

  private boolean hasColumn(EventField field) {
    DeclaredColumns declared = batch.getDeclaredColumns();
    return field.group != null
        ? field.group.getDeclaredIndex() < declared.groupCount()
        : Objects.requireNonNull(field.amount).getDeclaredIndex() < declared.amountCount();
  }

  private boolean isUtf8(byte[] bytes, int start, int end) {
    return ByteSlices.isAscii(bytes, start, end)
        || strictDecoder
            .reset()
            .decode(ByteBuffer.wrap(bytes, start, end - start), scratchText.clear(), true)
            .isUnderflow();
  }

  /** Sets the fields in schema order, so that a row's first error is that of its JSON form. */
  private void setFields(int row) throws CharacterCodingException {
    setId(batch.getIdBytes(), batch.getIdOffsets()[row], batch.getIdOffsets()[row + 1]);
    event.setInteger(EventField.EVENT_TIME, batch.getEventTimesMs()[row]);
    event.setText(EventField.TYPE, event.getSchema().getTypeName(batch.getTypeCodes()[row]));
    // The dimension fields are consecutive, in the order of their groups' tuples.
    int fieldIndex = EventField.ADVERTISER.index;
    for (DimensionGroup group : DimensionGroup.ALL) {
      byte[] bytes = batch.getTuples(group).getBytes();
      int tupleStart = batch.getTuples(group).getStart(batch.getCodes(group)[row]);
      for (int valueIndex = 0; valueIndex < group.getDimensionCount(); valueIndex++) {
        EventField field = EventField.BUILT_IN.get(fieldIndex++);
        if (group.isNumeric()) {
          event.setInteger(field, Tuples.readLong(bytes, tupleStart, valueIndex));
        } else {
          int start = Tuples.findStringStart(bytes, tupleStart, valueIndex);
          setString(field, bytes, start, start + Tuples.getStringLength(bytes, start));
        }
      }
    }
    event.setInteger(EventField.COST_MICROS, batch.getCostMicros()[row]);
    event.setInteger(EventField.REVENUE_MICROS, batch.getRevenueMicros()[row]);
    event.setInteger(EventField.REVISION, batch.getRevisions()[row]);
    event.setVoid(batch.getVoidFlags()[row]);
    event.setText(EventField.REASON, batch.getReason(row));
    for (EventField field : event.getSchema().listDeclaredFields()) {
      if (hasColumn(field)) {
        setDeclaredField(field, row);
      }
    }
  }

  /** Leaves a default absent, because the column of a field that was not sent has only those. */
  private void setDeclaredField(EventField field, int row) throws CharacterCodingException {
    if (field.group == null) {
      long amount = batch.getAmounts(Objects.requireNonNull(field.amount))[row];
      if (amount != 0) {
        event.setInteger(field, amount);
      }
      return;
    }
    TupleTable tuples = batch.getTuples(field.group);
    int code = batch.getCodes(field.group)[row];
    if (code != 0 && field.isString()) {
      setString(field, tuples.getBytes(), tuples.getStart(code), tuples.getEnd(code));
    } else if (code != 0) {
      event.setInteger(
          field,
          Tuples.readDeclaredLong(tuples.getBytes(), tuples.getStart(code), tuples.getEnd(code)));
    }
  }

  private void setId(byte[] bytes, int start, int end) throws CharacterCodingException {
    if (!EventIds.isCanonical(bytes, start, end, scratchId)) {
      event.reject(new Rejection("invalid_value", "event_id is not in its canonical encoding"));
    } else if (EventIds.isText(bytes, start)) {
      setString(EventField.EVENT_ID, bytes, start + 1, end);
    } else {
      event.setText(EventField.EVENT_ID, EventIds.decode(bytes, start, end));
    }
  }

  private void setString(EventField field, byte[] bytes, int start, int end)
      throws CharacterCodingException {
    if (isUtf8(bytes, start, end)) {
      event.setUtf8(field, bytes, start, end);
    } else {
      event.setText(
          field,
          EventReader.createDecoder(UTF_8)
              .decode(ByteBuffer.wrap(bytes, start, end - start))
              .toString());
    }
  }
}
