package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.ingest.EventField.Kind;
import com.caravel.adrollup.model.batch.EventBatchBuilder;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIds;
import com.caravel.adrollup.model.event.Tuples;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One reusable input record, and the only implementation of event validation. A format's reader
 * sets fields, then calls {@link #finishRecord}. The record keeps its first error, so setters never
 * throw. Not thread-safe.
 */
public final class EventRecord {
  private static final int FIELD_COUNT = InputSchema.MAX_FIELD_COUNT;
  private static final byte ABSENT = 0;
  private static final byte NULL = 1;
  private static final byte PRESENT = 2;

  private static final int BUILT_IN_COUNT = EventField.BUILT_IN.size();
  private static final int SLOT_BYTES = Dimension.MAX_VALUE_BYTES;

  /** By field index: a string's UTF-8 length, a type code, 0 or 1 for a boolean, or the integer. */
  private final long[] values = new long[FIELD_COUNT];

  /** The UTF-8 of the strings that were set from characters. */
  private final byte[] stringBytes = new byte[FIELD_COUNT * SLOT_BYTES];

  // By field index: the array that holds a string's UTF-8, and its offset there.
  private final byte[][] stringSources = new byte[FIELD_COUNT][];
  private final int[] stringStarts = new int[FIELD_COUNT];
  private final char[] asciiChars = new char[64];
  private final List<String> unknownNames = new ArrayList<>();
  private int stringByteCount;

  /** By field index: ABSENT, NULL or PRESENT. */
  private final byte[] states = new byte[FIELD_COUNT];

  private EventField[] declaredFields;

  private @Nullable Rejection rejection;

  private ReadOptions options;
  private EventRules rules;

  EventRecord(ReadOptions options, EventRules rules) {
    this.options = options;
    this.rules = rules;
    Arrays.fill(stringSources, stringBytes);
    declaredFields = listDeclaredFields(options);
  }

  /** Prepares for another input. */
  void configure(ReadOptions options, EventRules rules) {
    clear();
    if (options.schema() != this.options.schema()) {
      declaredFields = listDeclaredFields(options);
    }
    this.options = options;
    this.rules = rules;
  }

  private static EventField[] listDeclaredFields(ReadOptions options) {
    return options.schema().listDeclaredFields().toArray(EventField[]::new);
  }

  /** Returns the fields and types of the current input. */
  public InputSchema getSchema() {
    return options.schema();
  }

  /** Sets field from its text form. */
  void setText(EventField field, String text) {
    setText(field, text.toCharArray(), 0, text.length());
  }

  /** Sets field from the string text[start, end). */
  void setText(EventField field, char[] text, int start, int end) {
    setValue(field, text, start, end, ValueForm.STRING);
  }

  /** Sets field from the decimal text of a JSON or Parquet number. */
  void setNumber(EventField field, String decimal) {
    boolean isLiteral =
        field.kind == Kind.STRING
            || (field.kind == Kind.TIME && EpochSeconds.matchesSyntax(decimal));
    String text = isLiteral ? decimal : ValueRules.normalizeDecimal(decimal);
    setValue(field, text.toCharArray(), 0, text.length(), ValueForm.NUMBER);
  }

  /** Sets field from text[start, end). */
  void setValue(EventField field, char[] text, int start, int end, ValueForm form) {
    String mappedValue =
        options.conversions().appliesTo(field)
            ? options.conversions().findMappedValue(field, new String(text, start, end - start))
            : null;
    if (mappedValue == null) {
      parseValue(field, text, start, end, form);
    } else {
      parseValue(field, mappedValue.toCharArray(), 0, mappedValue.length(), ValueForm.STRING);
    }
  }

  private void parseValue(EventField field, char[] text, int start, int end, ValueForm form) {
    if (ValueRules.isNull(field.kind, text, start, end, form != ValueForm.UNQUOTED, options)) {
      setNull(field);
      return;
    }
    if (!markPresent(field)) {
      return;
    }
    try {
      if (field.kind != Kind.STRING) {
        values[field.index] = ValueRules.parseValue(field.kind, text, start, end, options);
        return;
      }
      storeString(field, text, start, end);
      if (form != ValueForm.STRING) {
        ValueRules.checkIdentifier(field, text, start, end, form);
      }
    } catch (InvalidValueException e) {
      reject(e.toRejection(field, ErrorText.quote(CharBuffer.wrap(text, start, end - start))));
    }
  }

  /**
   * Sets field from its text form, the valid UTF-8 utf8[start, end), which must not change until
   * the record is finished.
   */
  void setUtf8(EventField field, byte[] utf8, int start, int end) {
    int length = end - start;
    if (field.kind == Kind.STRING
        && length > 0
        && length <= getMaxLength(field)
        && options.nullText() == null
        && !options.conversions().appliesTo(field)) {
      if (markPresent(field)) {
        setString(field, utf8, start, length);
      }
    } else if (length <= asciiChars.length && widenAscii(utf8, start, length)) {
      setText(field, asciiChars, 0, length);
    } else {
      setText(field, new String(utf8, start, length, UTF_8));
    }
  }

  /** Sets a field that takes integers. */
  void setInteger(EventField field, long value) {
    if (options.conversions().appliesTo(field)) {
      setText(field, Long.toString(value));
      return;
    }
    try {
      if (markPresent(field)) {
        values[field.index] = FieldValues.checkRange(field.kind, value);
      }
    } catch (InvalidValueException e) {
      reject(e.toRejection(field, ErrorText.quote(Long.toString(value))));
    }
  }

  /** Sets field to a value that {@link #getLong} returned for the same text in this input. */
  void setParsedValue(EventField field, long value) {
    if (markPresent(field)) {
      values[field.index] = value;
    }
  }

  /** Records that field is null, which gives it its default. */
  void setNull(EventField field) {
    markPresent(field);
    states[field.index] = NULL;
  }

  void setVoid(boolean isVoid) {
    markPresent(EventField.VOID);
    values[EventField.VOID.index] = isVoid ? 1 : 0;
  }

  void rejectUnknownField(String name) {
    if (unknownNames.size() < FIELD_COUNT) {
      unknownNames.add(name);
    }
    if (isRejected()) {
      return;
    }
    reject(
        new Rejection(
            "unknown_field",
            "Unknown field "
                + ErrorText.quote(name)
                + "; correct its name, declare it with 'adrollup schema apply', or list it in ignore_fields to drop it"));
  }

  /** Marks the record as invalid, unless it already has an error. */
  void reject(Rejection reason) {
    if (rejection == null) {
      rejection = reason;
    }
  }

  boolean isRejected() {
    return rejection != null;
  }

  /** Validates the record as a whole, passes it or its error to sink, and starts the next. */
  void finishRecord(long line, EventSink sink, Supplier<String> recordText) {
    if (!options.defaultValues().isEmpty()) {
      options.defaultValues().forEach(this::applyDefault);
    }
    Rejection reason = rejection != null ? rejection : validateRecord(sink.acceptsPartialRecords());
    if (reason == null) {
      sink.acceptEvent(line, this);
    } else {
      unknownNames.forEach(sink::noteUnknownField);
      sink.rejectRecord(new LineError(line, reason.code(), reason.detail()), recordText);
    }
    clear();
  }

  /** Discards the fields and the error of the current record. */
  void clear() {
    int fieldCount = BUILT_IN_COUNT + declaredFields.length;
    Arrays.fill(values, 0, fieldCount, 0);
    Arrays.fill(states, 0, fieldCount, ABSENT);
    stringByteCount = 0;
    if (rejection != null) {
      rejection = null;
      unknownNames.clear();
    }
  }

  /** Adds this event to builder. Valid only during {@link EventSink#acceptEvent}. */
  public void appendTo(EventBatchBuilder builder) {
    int idStart = stringStarts[EventField.EVENT_ID.index];
    builder.setIdText(
        stringSources[EventField.EVENT_ID.index], idStart, idStart + getInt(EventField.EVENT_ID));
    // The dimension fields are consecutive, in the order of their groups' tuples.
    int index = EventField.ADVERTISER.index;
    for (int groupIndex = 0; groupIndex < DimensionGroup.COUNT; groupIndex++) {
      DimensionGroup group = DimensionGroup.ALL.get(groupIndex);
      byte[] tuple = builder.reserveTuple(group);
      int tupleEnd = builder.getTupleStart(group);
      for (int endIndex = index + group.getDimensionCount(); index < endIndex; index++) {
        tupleEnd =
            group.isNumeric()
                ? Tuples.writeLong(values[index], tuple, tupleEnd)
                : Tuples.writeString(
                    stringSources[index],
                    stringStarts[index],
                    stringStarts[index] + (int) values[index],
                    tuple,
                    tupleEnd);
      }
      builder.finishTuple(group, tupleEnd);
    }
    for (EventField field : declaredFields) {
      if (values[field.index] != 0) {
        appendDeclaredValue(field, builder);
      }
    }
    if (hasValue(EventField.REASON)) {
      builder.setReason(getString(EventField.REASON));
    }
    builder.finishRow(
        getLong(EventField.EVENT_TIME),
        getInt(EventField.TYPE),
        getLong(EventField.COST_MICROS),
        getLong(EventField.REVENUE_MICROS),
        getInt(EventField.REVISION),
        getLong(EventField.VOID) != 0);
  }

  private void appendDeclaredValue(EventField field, EventBatchBuilder builder) {
    long value = values[field.index];
    if (field.group == null) {
      builder.setAmount(Objects.requireNonNull(field.amount), value);
    } else if (field.kind == Kind.ID) {
      builder.setInteger(field.group, value);
    } else {
      int start = stringStarts[field.index];
      builder.setValue(field.group, stringSources[field.index], start, start + (int) value);
    }
  }

  /** Returns an integer field, the time in epoch milliseconds, the type code, or 1 for void. */
  public long getLong(EventField field) {
    return values[field.index];
  }

  /** Returns whether the input or a stated default gave field a value that is not null. */
  public boolean hasValue(EventField field) {
    return states[field.index] == PRESENT;
  }

  /** Returns whether the input has field, even if it is null. */
  public boolean hasField(EventField field) {
    return states[field.index] != ABSENT;
  }

  /** Returns a string field. */
  public String getString(EventField field) {
    return getInt(field) == 0
        ? ""
        : new String(stringSources[field.index], stringStarts[field.index], getInt(field), UTF_8);
  }

  private int getInt(EventField field) {
    return (int) values[field.index];
  }

  /** Returns false if the record has already named field. */
  private boolean markPresent(EventField field) {
    if (hasField(field)) {
      reject(new Rejection("duplicate_field", field.getFieldName() + " occurs more than once"));
      return false;
    }
    states[field.index] = PRESENT;
    return true;
  }

  private void applyDefault(EventField field, String text) {
    if (!hasValue(field)) {
      states[field.index] = ABSENT;
      setValue(field, text.toCharArray(), 0, text.length(), ValueForm.UNQUOTED);
    }
  }

  private @Nullable Rejection validateRecord(boolean isPartial) {
    if (!hasValue(EventField.EVENT_ID)
        || !(isPartial
            || (hasValue(EventField.EVENT_TIME)
                && hasValue(EventField.TYPE)
                && hasValue(EventField.ADVERTISER)))) {
      return new Rejection(
          "missing_field",
          EventField.REQUIRED.stream().filter(field -> !hasValue(field)).findFirst().orElseThrow()
              + " is required, but is absent, empty or null");
    }
    if (isPartial) {
      return hasValue(EventField.EVENT_TIME)
          ? rules.checkEvent(getLong(EventField.EVENT_TIME), 0, 0)
          : null;
    }
    if (getLong(EventField.VOID) != 0 && getLong(EventField.REVISION) == 0) {
      return new Rejection("invalid_value", "void is true, which needs a revision above 0");
    }
    if (hasValue(EventField.REASON) && !rules.hasBackfillScope()) {
      return new Rejection(
          "backfill_required",
          "reason is for corrections, and needs a token with the backfill scope");
    }
    if (hasValue(EventField.REASON) && !rules.canSaveReasons()) {
      return new Rejection("invalid_value", "reason cannot be set by a row of this input");
    }
    Rejection reason =
        rules.checkEvent(
            getLong(EventField.EVENT_TIME),
            getInt(EventField.REVISION),
            getLong(EventField.ADVERTISER));
    return reason != null ? reason : options.schema().checkStagedFields(this);
  }

  private void storeString(EventField field, char[] text, int start, int end)
      throws InvalidValueException {
    int length = end - start;
    checkLength(field, length);
    int target = stringByteCount;
    int charBits = 0;
    for (int offset = 0; offset < length; offset++) {
      char value = text[start + offset];
      charBits |= value;
      stringBytes[target + offset] = (byte) value;
    }
    if (charBits > 0x7F) {
      ByteBuffer utf8 = FieldValues.encodeUtf8(text, start, end);
      length = utf8.remaining();
      checkLength(field, length);
      utf8.get(stringBytes, target, length);
    }
    setString(field, stringBytes, target, length);
    stringByteCount += length;
  }

  /** Copies utf8[start, start + length) to asciiChars, and returns whether it is ASCII. */
  private boolean widenAscii(byte[] utf8, int start, int length) {
    int byteBits = 0;
    for (int offset = 0; offset < length; offset++) {
      byteBits |= utf8[start + offset];
      asciiChars[offset] = (char) utf8[start + offset];
    }
    return byteBits >= 0;
  }

  @SuppressWarnings("ReferenceEquality")
  private void setString(EventField field, byte[] source, int start, int length) {
    // The test avoids the collector's write barrier.
    if (stringSources[field.index] != source) {
      stringSources[field.index] = source;
    }
    stringStarts[field.index] = start;
    values[field.index] = length;
  }

  private static int getMaxLength(EventField field) {
    if (field == EventField.EVENT_ID) {
      return EventIds.MAX_TEXT_BYTES;
    }
    return field == EventField.REASON ? Event.MAX_REASON_BYTES : SLOT_BYTES;
  }

  private static void checkLength(EventField field, int length) throws InvalidValueException {
    if (length > getMaxLength(field)) {
      throw new InvalidValueException(
          "invalid_value", "expected at most " + getMaxLength(field) + " bytes of UTF-8");
    }
  }
}
