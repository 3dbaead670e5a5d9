package com.caravel.adrollup.sql.type;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;

/** PostgreSQL's binary form of values. All numbers are big-endian, and times count from 2000. */
public final class BinaryFormat {
  private static final long EPOCH_DAY = LocalDate.of(2000, 1, 1).toEpochDay();
  private static final long EPOCH_MICROS = EPOCH_DAY * Interval.MICROS_PER_DAY;
  private static final BigInteger NUMERIC_BASE = BigInteger.valueOf(10_000);
  private static final short NUMERIC_NEGATIVE = 0x4000;

  private BinaryFormat() {}

  public static byte[] encodeValue(Object value, SqlType type) {
    return switch (value) {
      case String text -> text.getBytes(StandardCharsets.UTF_8);
      case Boolean flag -> encodeInteger(flag ? 1 : 0, 1);
      case Long number -> encodeInteger(number, type.getLength());
      case Double number ->
          encodeInteger(
              type == SqlType.FLOAT4
                  ? Float.floatToIntBits(number.floatValue())
                  : Double.doubleToLongBits(number),
              type.getLength());
      case BigDecimal number -> encodeNumeric(number);
      case LocalDate date ->
          encodeInteger(
              Numerics.checkInteger(date.toEpochDay() - EPOCH_DAY, SqlType.INT4), Integer.BYTES);
      case LocalDateTime time -> encodeValue(time.toInstant(ZoneOffset.UTC), type);
      case Instant time -> encodeInteger(DateTimes.toEpochMicros(time) - EPOCH_MICROS, Long.BYTES);
      case Interval interval ->
          ByteBuffer.allocate(type.getLength())
              .putLong(interval.micros())
              .putInt(interval.days())
              .putInt(interval.months())
              .array();
      case ObjectReference reference -> encodeInteger(reference.oid(), Integer.BYTES);
      case List<?> elements when type.isArray() -> encodeArray(elements, type.getElementType());
      default -> throw SqlException.unsupported("the output of type " + type);
    };
  }

  /** Decodes all remaining {@code bytes}. */
  public static Object decodeValue(ByteBuffer bytes, SqlType type, ConversionContext context) {
    try {
      Object value = readValue(bytes, type, context);
      if (!bytes.hasRemaining()) {
        return value;
      }
    } catch (BufferUnderflowException | IndexOutOfBoundsException _) {
      // A value that is too short gets the same error as one that is too long.
    }
    throw SqlState.INVALID_BINARY_REPRESENTATION.createError(
        "incorrect binary data format for type " + type);
  }

  /** Decodes all remaining {@code bytes}, or throws unless they are UTF-8. */
  public static String decodeText(ByteBuffer bytes) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
    } catch (CharacterCodingException _) {
      throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.createError(
          "invalid byte sequence for encoding \"UTF8\"");
    }
  }

  private static Object readValue(ByteBuffer bytes, SqlType type, ConversionContext context) {
    return switch (type) {
      case BOOL -> bytes.get() != 0;
      case INT2 -> Long.valueOf(bytes.getShort());
      case INT4 -> Long.valueOf(bytes.getInt());
      case INT8 -> Long.valueOf(bytes.getLong());
      case OID -> Long.valueOf(Integer.toUnsignedLong(bytes.getInt()));
      case FLOAT4 -> Double.valueOf(bytes.getFloat());
      case FLOAT8 -> Double.valueOf(bytes.getDouble());
      case NUMERIC -> readNumeric(bytes);
      case CHAR, NAME, VARCHAR, TEXT -> decodeText(bytes);
      case DATE -> LocalDate.ofEpochDay(bytes.getInt() + EPOCH_DAY);
      case TIMESTAMP -> LocalDateTime.ofInstant(readInstant(bytes), ZoneOffset.UTC);
      case TIMESTAMPTZ -> readInstant(bytes);
      case INTERVAL -> {
        long micros = bytes.getLong();
        int days = bytes.getInt();
        yield new Interval(bytes.getInt(), days, micros);
      }
      case REGPROC, REGCLASS, REGTYPE, REGNAMESPACE ->
          context.resolveObject(type, Integer.toUnsignedLong(bytes.getInt()));
      case RECORD, UNKNOWN -> throw SqlException.unsupported("input of type " + type);
      default -> readArray(bytes, type.getElementType(), context);
    };
  }

  private static Instant readInstant(ByteBuffer bytes) {
    return DateTimes.ofEpochMicros(Math.addExact(bytes.getLong(), EPOCH_MICROS));
  }

  private static byte[] encodeInteger(long value, int byteCount) {
    byte[] bytes = new byte[byteCount];
    for (int index = 0; index < byteCount; index++) {
      bytes[index] = (byte) (value >> (Byte.SIZE * (byteCount - 1 - index)));
    }
    return bytes;
  }

  /** Writes int16 fields: the digit count, weight, sign, scale, and the digits in base 10,000. */
  private static byte[] encodeNumeric(BigDecimal value) {
    Deque<Short> digits = new ArrayDeque<>();
    BigInteger rest = value.abs().setScale(4 * Math.ceilDiv(value.scale(), 4)).unscaledValue();
    while (rest.signum() != 0) {
      BigInteger[] quotientAndDigit = rest.divideAndRemainder(NUMERIC_BASE);
      if (!digits.isEmpty() || quotientAndDigit[1].signum() != 0) {
        digits.addFirst(quotientAndDigit[1].shortValue());
      }
      rest = quotientAndDigit[0];
    }
    ByteBuffer bytes =
        ByteBuffer.allocate(Short.BYTES * (4 + digits.size()))
            .putShort((short) digits.size())
            .putShort((short) Numerics.getWeight(value))
            .putShort(value.signum() < 0 ? NUMERIC_NEGATIVE : 0)
            .putShort((short) value.scale());
    digits.forEach(bytes::putShort);
    return bytes.array();
  }

  private static BigDecimal readNumeric(ByteBuffer bytes) {
    int digitCount = bytes.getShort();
    int weight = bytes.getShort();
    int sign = bytes.getShort();
    int scale = bytes.getShort();
    if ((sign != 0 && sign != NUMERIC_NEGATIVE)
        || Math.max(digitCount, Math.abs(weight)) > Numerics.MAX_DIGITS) {
      throw SqlException.unsupported("a numeric value that is NaN, infinite or too long");
    }
    BigInteger unscaled = BigInteger.ZERO;
    for (int index = 0; index < digitCount; index++) {
      unscaled = unscaled.multiply(NUMERIC_BASE).add(BigInteger.valueOf(bytes.getShort()));
    }
    return Numerics.round(
        new BigDecimal(sign == 0 ? unscaled : unscaled.negate(), 4 * (digitCount - 1 - weight)),
        scale,
        RoundingMode.DOWN);
  }

  /**
   * Writes int32 fields: the dimension count, a null flag, the element type, size and first index.
   */
  private static byte[] encodeArray(List<?> elements, SqlType elementType) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    int[] header = {
      elements.isEmpty() ? 0 : 1,
      elements.stream().anyMatch(Objects::isNull) ? 1 : 0,
      elementType.getOid(),
      elements.size(),
      1
    };
    Arrays.stream(header, 0, elements.isEmpty() ? 3 : header.length)
        .forEach(field -> output.writeBytes(encodeInteger(field, Integer.BYTES)));
    for (Object element : elements) {
      byte[] bytes = element == null ? new byte[0] : encodeValue(element, elementType);
      output.writeBytes(encodeInteger(element == null ? -1 : bytes.length, Integer.BYTES));
      output.writeBytes(bytes);
    }
    return output.toByteArray();
  }

  private static List<Object> readArray(
      ByteBuffer bytes, SqlType elementType, ConversionContext context) {
    int dimensionCount = bytes.getInt();
    var _ = bytes.getLong();
    int elementCount = dimensionCount == 0 ? 0 : bytes.getInt();
    if (dimensionCount != 0 && (dimensionCount != 1 || bytes.getInt() != 1)) {
      throw SqlException.unsupported(
          "an array with several dimensions, or a first index other than 1,");
    }
    List<Object> elements = new ArrayList<>();
    while (elements.size() < elementCount) {
      int length = bytes.getInt();
      elements.add(
          length == -1
              ? null
              : decodeValue(bytes.slice(bytes.position(), length), elementType, context));
      bytes.position(bytes.position() + Math.max(0, length));
    }
    return elements;
  }
}
