package com.caravel.adrollup.model.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;

/**
 * The canonical bytes of a {@link DimensionGroup}'s values. Equal tuples have equal bytes.
 *
 * <ul>
 *   <li>A numeric tuple is one big-endian 64-bit integer per dimension, so its unsigned byte order
 *       is the order by advertiser, campaign, ad group and creative.
 *   <li>A string tuple is, per dimension, a big-endian 16-bit length and that many UTF-8 bytes.
 *   <li>A declared dimension's tuple is its value alone: UTF-8, or a big-endian 64-bit integer. The
 *       default, which is 0 or the empty string, has no bytes.
 * </ul>
 *
 * A {@code valueIndex} is a {@link Dimension#getIndexInGroup}.
 */
public final class Tuples {
  /** The length of every {@link DimensionGroup#AD} tuple. */
  public static final int AD_TUPLE_BYTES = 4 * Long.BYTES;

  /** The maximum length of a tuple of any group. */
  public static final int MAX_TUPLE_BYTES = 4 * (Short.BYTES + Dimension.MAX_VALUE_BYTES);

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LENGTH =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.BIG_ENDIAN);

  private Tuples() {}

  /** Returns event's tuple for group. */
  public static byte[] encode(Event event, DimensionGroup group) {
    if (group.isDeclared()) {
      return event.declared().getTuple(group);
    }
    List<Dimension> dimensions = group.getDimensions();
    if (group.isNumeric()) {
      byte[] tuple = new byte[AD_TUPLE_BYTES];
      int position = 0;
      for (Dimension dimension : dimensions) {
        position = writeLong((Long) event.getValue(dimension), tuple, position);
      }
      return tuple;
    }
    byte[][] values = new byte[dimensions.size()][];
    int tupleLength = 0;
    for (int index = 0; index < values.length; index++) {
      values[index] = ((String) event.getValue(dimensions.get(index))).getBytes(UTF_8);
      tupleLength += Short.BYTES + values[index].length;
    }
    byte[] tuple = new byte[tupleLength];
    int position = 0;
    for (byte[] value : values) {
      position = writeString(value, 0, value.length, tuple, position);
    }
    return tuple;
  }

  /** Returns the tuple of a declared integer dimension. */
  public static byte[] encodeDeclaredLong(long value) {
    byte[] tuple = new byte[value == 0 ? 0 : Long.BYTES];
    if (value != 0) {
      writeLong(value, tuple, 0);
    }
    return tuple;
  }

  /**
   * Returns the value of bytes[start, end), which is a declared integer dimension's tuple. It is -1
   * for any other bytes, such as the placeholder of a purged value.
   */
  public static long readDeclaredLong(byte[] bytes, int start, int end) {
    return start == end ? 0 : end - start == Long.BYTES ? readLong(bytes, start, 0) : -1;
  }

  /** Writes the next value of a numeric tuple at target[position], and returns its end offset. */
  public static int writeLong(long value, byte[] target, int position) {
    LONG.set(target, position, value);
    return position + Long.BYTES;
  }

  /** Writes utf8[start, end) as the next value of a string tuple, and returns its end offset. */
  public static int writeString(byte[] utf8, int start, int end, byte[] target, int position) {
    int length = end - start;
    checkValueLength(length);
    LENGTH.set(target, position, (char) length);
    System.arraycopy(utf8, start, target, position + Short.BYTES, length);
    return position + Short.BYTES + length;
  }

  /** Returns a value of the numeric tuple that starts at bytes[tupleStart]. */
  public static long readLong(byte[] bytes, int tupleStart, int valueIndex) {
    return (long) LONG.get(bytes, tupleStart + valueIndex * Long.BYTES);
  }

  /** Returns a value of the string tuple that starts at bytes[tupleStart]. */
  public static String readString(byte[] bytes, int tupleStart, int valueIndex) {
    int valueStart = findStringStart(bytes, tupleStart, valueIndex);
    return new String(bytes, valueStart, getStringLength(bytes, valueStart), UTF_8);
  }

  /** Returns the offset of a value's first UTF-8 byte in the string tuple at bytes[tupleStart]. */
  public static int findStringStart(byte[] bytes, int tupleStart, int valueIndex) {
    int valueStart = tupleStart + Short.BYTES;
    for (int index = 0; index < valueIndex; index++) {
      valueStart += getStringLength(bytes, valueStart) + Short.BYTES;
    }
    return valueStart;
  }

  /** Returns the byte length of the value at valueStart, a result of {@link #findStringStart}. */
  public static int getStringLength(byte[] bytes, int valueStart) {
    return (char) LENGTH.get(bytes, valueStart - Short.BYTES);
  }

  /** Returns whether bytes[start, end) has the structure of exactly one tuple of group. */
  public static boolean isWellFormed(DimensionGroup group, byte[] bytes, int start, int end) {
    if (group.isDeclared()) {
      return end - start <= Dimension.MAX_VALUE_BYTES;
    }
    if (group.isNumeric()) {
      return end - start == AD_TUPLE_BYTES;
    }
    int position = start;
    for (int index = 0; index < group.getDimensionCount(); index++) {
      position += Short.BYTES;
      if (position > end || getStringLength(bytes, position) > Dimension.MAX_VALUE_BYTES) {
        return false;
      }
      position += getStringLength(bytes, position);
    }
    return position == end;
  }

  /** Throws if length exceeds {@link Dimension#MAX_VALUE_BYTES}. */
  public static void checkValueLength(int length) {
    if (length > Dimension.MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "Dimension value has %d bytes; the limit is %d"
              .formatted(length, Dimension.MAX_VALUE_BYTES));
    }
  }
}
