package com.caravel.adrollup.engine.result;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.model.query.Metric;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The wire format of a {@link PartialResult}. Numbers are little-endian.
 *
 * <pre>
 * result   = magic:i32 version:i8 rowCount:i32 omittedGroups:i64 rawRows:i64 rollupRows:i64
 *            servingRows:i64 readBytes:i64 plannedRows:i64 plannedRawRows:i64 nonNegative:i8
 *            keyCount:i8 key* sumCount:i8 sum* crc32c:i32
 * key      = 0:i8 longs | 1:i8 code:i32[rowCount] valueCount:i32 (length:i16 utf8)*
 * sum      = metric:i8 longs (0:i8 | 1:i8 longs)     the optional part holds the carries
 * longs    = 4:i8 i32[rowCount] | 8:i8 i64[rowCount]
 * </pre>
 *
 * A built-in metric is its index in {@link #SUMS}. A declared one is {@code -1:i8 length:i16} and
 * its JSON. The checksum covers all preceding bytes.
 */
public final class PartialResultCodec {
  private static final int MAGIC = 0x52504441; // "ADPR"
  private static final byte VERSION = 3;
  private static final List<Metric> SUMS =
      Stream.concat(Metric.SUMS.stream(), Stream.of(Metric.EVENTS)).toList();

  private static final int FIXED_BYTES = 72;
  private static final int COLUMN_HEADER_BYTES = 8;
  private static final byte LONG_KEY = 0;
  private static final byte TEXT_KEY = 1;

  private PartialResultCodec() {}

  /** Returns a heap buffer that is ready to be read. */
  public static ByteBuffer encodeResult(PartialResult result) {
    long capacity =
        FIXED_BYTES
            + result.estimateByteSize()
            + (long) COLUMN_HEADER_BYTES * (result.keys.size() + result.sums.size());
    for (Metric metric : result.sums.keySet()) {
      capacity += metric.isDeclared() ? Short.BYTES + Json.toBytes(metric).length : 0;
    }
    for (SumColumn column : result.sums.values()) {
      capacity += column.carries == null ? 0 : (long) Long.BYTES * result.getRowCount();
    }
    ByteBuffer target =
        ByteBuffer.allocate(Math.toIntExact(capacity)).order(ByteOrder.LITTLE_ENDIAN);
    target
        .putInt(MAGIC)
        .put(VERSION)
        .putInt(result.getRowCount())
        .putLong(result.getOmittedGroupCount());
    target
        .putLong(result.getStats().rawRowCount())
        .putLong(result.getStats().rollupRowCount())
        .putLong(result.getStats().servingRowCount())
        .putLong(result.getStats().byteCount())
        .putLong(result.getProfile().rowCount())
        .putLong(result.getProfile().rawRowCount())
        .put((byte) (result.getProfile().nonNegative() ? 1 : 0));
    target.put((byte) result.keys.size());
    result.keys.forEach(key -> writeKey(key, target));
    target.put((byte) result.sums.size());
    result.sums.forEach(
        (metric, column) -> {
          writeMetric(metric, target);
          writeLongs(column.lows, target);
          target.put((byte) (column.carries == null ? 0 : 1));
          if (column.carries != null) {
            writeLongs(column.carries, target);
          }
        });
    return target.putInt(computeChecksum(target, target.position())).flip();
  }

  /**
   * Decodes the remaining bytes of {@code encoded}, without changing its position.
   *
   * @throws IllegalArgumentException if the bytes are not a valid result
   */
  public static PartialResult decodeResult(ByteBuffer encoded) {
    ByteBuffer source = encoded.slice().order(ByteOrder.LITTLE_ENDIAN);
    if (source.remaining() < FIXED_BYTES) {
      throw new IllegalArgumentException(
          "Partial result has length=%d, expected at least %d"
              .formatted(source.remaining(), FIXED_BYTES));
    }
    checkField("magic", MAGIC, source.getInt());
    byte version = source.get();
    int checksumOffset = source.limit() - Integer.BYTES;
    checkField("checksum", computeChecksum(source, checksumOffset), source.getInt(checksumOffset));
    UnsupportedFormatException.checkVersion("A partial result", version, VERSION);
    checkField("version", VERSION, version);
    try {
      return readColumns(source.limit(checksumOffset));
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException(
          "Partial result is malformed at position=" + source.position(), e);
    }
  }

  /** Returns count if source can hold that many elements, so that it is safe to allocate them. */
  private static int checkCount(int count, ByteBuffer source) {
    return Objects.checkIndex(count, source.remaining() + 1);
  }

  private static PartialResult readColumns(ByteBuffer source) {
    int rowCount = Objects.checkIndex(source.getInt(), Integer.MAX_VALUE);
    long omittedGroupCount = source.getLong();
    ScanStats stats =
        new ScanStats(source.getLong(), source.getLong(), source.getLong(), source.getLong());
    PlanProfile profile = new PlanProfile(source.getLong(), source.getLong(), source.get() != 0);
    List<KeyColumn> keys = new ArrayList<>();
    for (int remaining = Byte.toUnsignedInt(source.get()); remaining > 0; remaining--) {
      keys.add(
          source.get() == LONG_KEY
              ? new LongColumn(readLongs(source, rowCount))
              : readText(source, rowCount));
    }
    Map<Metric, SumColumn> sums = new TreeMap<>();
    for (int remaining = source.get(); remaining > 0; remaining--) {
      Metric metric = readMetric(source);
      SumColumn column = new SumColumn(readLongs(source, rowCount));
      column.carries = source.get() == 0 ? null : readLongs(source, rowCount);
      sums.put(metric, column);
    }
    return new PartialResult(rowCount, keys, sums)
        .withOmittedGroupCount(omittedGroupCount)
        .withStats(stats)
        .withProfile(profile);
  }

  private static void writeMetric(Metric metric, ByteBuffer target) {
    target.put((byte) SUMS.indexOf(metric));
    if (metric.isDeclared()) {
      byte[] json = Json.toBytes(metric);
      target.putShort((short) json.length).put(json);
    }
  }

  private static Metric readMetric(ByteBuffer source) {
    int index = source.get();
    if (index != -1) {
      return SUMS.get(index);
    }
    byte[] json = new byte[checkCount(source.getShort(), source)];
    source.get(json);
    try {
      return Json.fromBytes(ByteBuffer.wrap(json), Metric.class);
    } catch (IOException e) {
      throw new IllegalArgumentException("Partial result has a malformed metric", e);
    }
  }

  private static void writeKey(KeyColumn key, ByteBuffer target) {
    switch (key) {
      case LongColumn longs -> writeLongs(longs.values, target.put(LONG_KEY));
      case TextColumn text -> {
        target.put(TEXT_KEY);
        for (int code : text.codes) {
          target.putInt(code);
        }
        target.putInt(text.values.length);
        for (byte[] value : text.values) {
          target.putShort((short) value.length).put(value);
        }
      }
    }
  }

  private static TextColumn readText(ByteBuffer source, int rowCount) {
    int[] codes = new int[checkCount(rowCount, source)];
    for (int row = 0; row < rowCount; row++) {
      codes[row] = source.getInt();
    }
    byte[][] values = new byte[checkCount(source.getInt(), source)][];
    for (int code = 0; code < values.length; code++) {
      values[code] = new byte[checkCount(source.getShort(), source)];
      source.get(values[code]);
    }
    return new TextColumn(codes, values);
  }

  private static void writeLongs(long[] values, ByteBuffer target) {
    long lostBits = 0;
    for (long value : values) {
      lostBits |= (value - Integer.MIN_VALUE) >>> Integer.SIZE;
    }
    int width = lostBits == 0 ? Integer.BYTES : Long.BYTES;
    target.put((byte) width);
    if (lostBits == 0) {
      int[] narrowed = new int[values.length];
      for (int row = 0; row < values.length; row++) {
        narrowed[row] = (int) values[row];
      }
      target.asIntBuffer().put(narrowed);
    } else {
      target.asLongBuffer().put(values);
    }
    target.position(target.position() + width * values.length);
  }

  private static long[] readLongs(ByteBuffer source, int rowCount) {
    int width = source.get() == Integer.BYTES ? Integer.BYTES : Long.BYTES;
    long[] values = new long[checkCount(rowCount, source)];
    if (width == Integer.BYTES) {
      int[] narrowed = new int[rowCount];
      source.asIntBuffer().get(narrowed);
      for (int row = 0; row < rowCount; row++) {
        values[row] = narrowed[row];
      }
    } else {
      source.asLongBuffer().get(values);
    }
    source.position(source.position() + width * rowCount);
    return values;
  }

  private static int computeChecksum(ByteBuffer buffer, int length) {
    return Checksums.computeChecksum(buffer.slice(0, length));
  }

  private static void checkField(String name, int expected, int actual) {
    if (expected != actual) {
      throw new IllegalArgumentException(
          "Partial result has %s=0x%x, expected 0x%x".formatted(name, actual, expected));
    }
  }
}
