package com.caravel.adrollup.model.batch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.schema.DeclaredField;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A client's batch, which numbers its declared fields itself: the n-th of {@code fields} that is a
 * type, a dimension or an amount has the n-th declared number of that kind.
 *
 * <p>Without fields, its format is that of {@link BatchCodec}. Otherwise 64 is added to the
 * version, so that earlier releases refuse it as a later format, and the checksum also covers two
 * further parts: an ASCII line for each field, such as {@code string deal_id}; and the int32 length
 * of those lines.
 */
public record NamedBatch(EventBatch batch, List<Field> fields) {
  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_]{0,62}");

  /** What a name stands for. */
  public enum Kind {
    TYPE(EventType.BUILT_IN_COUNT, EventType.MAX_COUNT),
    STRING(DimensionGroup.COUNT, DimensionGroup.MAX_COUNT),
    INTEGER(DimensionGroup.COUNT, DimensionGroup.MAX_COUNT),
    AMOUNT(Measure.BUILT_IN_AMOUNT_COUNT, Measure.MAX_AMOUNT_COUNT);

    private final int firstNumber;
    private final int endNumber;

    Kind(int firstNumber, int endNumber) {
      this.firstNumber = firstNumber;
      this.endNumber = endNumber;
    }

    /**
     * Returns the number of a field of this kind that follows {@code earlier}, or -1 at the limit.
     */
    public int findNextNumber(List<Field> earlier) {
      int number = firstNumber;
      for (Field field : earlier) {
        number += field.kind() == this || (isDimension() && field.kind().isDimension()) ? 1 : 0;
      }
      return number < endNumber ? number : -1;
    }

    public boolean isDimension() {
      return this == STRING || this == INTEGER;
    }
  }

  /** A declared field. */
  public record Field(Kind kind, String name) {
    /** Returns the name of {@code field}, unless it is a metric. */
    public static Optional<Field> fromDeclaration(DeclaredField field) {
      return switch (field.kind()) {
        case EVENT_TYPE -> Optional.of(new Field(Kind.TYPE, field.name()));
        case STRING -> Optional.of(new Field(Kind.STRING, field.name()));
        case INTEGER -> Optional.of(new Field(Kind.INTEGER, field.name()));
        case MONEY, QUANTITY -> Optional.of(new Field(Kind.AMOUNT, field.name()));
        case METRIC -> Optional.empty();
      };
    }

    /** Returns whether a schema could have the name. */
    public boolean hasValidName() {
      return NAME.matcher(name).matches();
    }

    @Override
    public String toString() {
      return kind.name().toLowerCase(Locale.ROOT) + " " + name;
    }
  }

  /** Returns the rows of {@code builder}, whose declared numbers stand for {@code fields}. */
  public static ByteBuffer encode(EventBatchBuilder builder, List<Field> fields) {
    return new NamedBatch(builder.createView(), fields).encode();
  }

  public ByteBuffer encode() {
    ByteBuffer encoded = BatchCodec.encode(batch, BatchCompression.NONE);
    return fields.isEmpty()
        ? encoded
        : BatchCodec.appendNames(
            encoded,
            fields.stream()
                .map(field -> field + "\n")
                .collect(Collectors.joining())
                .getBytes(US_ASCII));
  }

  /** Works like {@link BatchCodec#decodeUntrusted}. It leaves {@code bytes} unchanged. */
  public static NamedBatch decode(byte[] bytes, int maxRowCount) {
    BatchCodec.NamedParts parts = BatchCodec.splitNames(ByteBuffer.wrap(bytes));
    List<Field> fields = new ArrayList<>();
    parts.names().lines().forEach(line -> fields.add(parseField(line, fields)));
    return new NamedBatch(
        BatchCodec.decodeUntrusted(parts.batch(), maxRowCount), List.copyOf(fields));
  }

  /** Returns the number that the field at {@code index} has in {@link #batch}. */
  public int getNumber(int index) {
    return fields.get(index).kind().findNextNumber(fields.subList(0, index));
  }

  /** Returns whether {@link #batch} has a declared column or type without a name. */
  public boolean hasUnnamedFields() {
    DeclaredColumns declared = batch.getDeclaredColumns();
    return declared.groupCount()
            > fields.stream().filter(field -> field.kind().isDimension()).count()
        || declared.amountCount() > countFields(Kind.AMOUNT)
        || batch.computeTypeMask() >>> (EventType.BUILT_IN_COUNT + countFields(Kind.TYPE)) != 0;
  }

  /**
   * Returns the rows with other numbers. All fields must have names.
   *
   * @param numbers gives different fields different numbers
   */
  public EventBatch renumberFields(ToIntFunction<Field> numbers) {
    if (fields.isEmpty()) {
      return batch;
    }
    int rowCount = batch.getRowCount();
    BatchColumns columns = batch.getColumns().copyBuiltInColumns(rowCount, rowCount);
    List<TupleTable> tables =
        new ArrayList<>(DimensionGroup.ALL.stream().map(batch::getTuples).toList());
    byte[] typeCodes = new byte[EventType.MAX_COUNT];
    for (int code = 0; code < EventType.BUILT_IN_COUNT; code++) {
      typeCodes[code] = (byte) code;
    }
    DeclaredColumns declared = batch.getDeclaredColumns();
    for (int index = 0; index < fields.size(); index++) {
      Kind kind = fields.get(index).kind();
      int number = getNumber(index);
      int target = numbers.applyAsInt(fields.get(index));
      if (kind == Kind.TYPE) {
        typeCodes[number] = (byte) target;
      } else if (kind == Kind.AMOUNT && number < kind.firstNumber + declared.amountCount()) {
        long[] values = columns.requireAmounts(Measure.ofAmount(target));
        System.arraycopy(batch.getAmounts(Measure.ofAmount(number)), 0, values, 0, rowCount);
      } else if (kind.isDimension() && number < kind.firstNumber + declared.groupCount()) {
        int[] codes = columns.requireCodes(DimensionGroup.ofIndex(target));
        System.arraycopy(batch.getCodes(DimensionGroup.ofIndex(number)), 0, codes, 0, rowCount);
        tables.addAll(
            Collections.nCopies(Math.max(0, target + 1 - tables.size()), TupleTable.DEFAULT_ONLY));
        tables.set(target, batch.getTuples(DimensionGroup.ofIndex(number)));
      }
    }
    for (int row = 0; row < rowCount; row++) {
      columns.typeCodes[row] = typeCodes[columns.typeCodes[row]];
    }
    return new EventBatch(rowCount, columns, tables);
  }

  private int countFields(Kind kind) {
    return (int) fields.stream().filter(field -> field.kind() == kind).count();
  }

  private static Field parseField(String line, List<Field> earlier) {
    return Arrays.stream(Kind.values())
        .map(kind -> new Field(kind, line.substring(line.indexOf(' ') + 1)))
        .filter(field -> field.hasValidName() && field.toString().equals(line))
        .filter(field -> !earlier.contains(field) && field.kind().findNextNumber(earlier) >= 0)
        .findFirst()
        .orElseThrow(
            () ->
                new CorruptBatchException(
                    "the field with index=%d is malformed, repeated or beyond the limit"
                        .formatted(earlier.size())));
  }
}
