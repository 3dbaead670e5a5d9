package com.caravel.adrollup.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.caravel.adrollup.model.event.DeclaredValues;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.event.Tuples;
import com.caravel.adrollup.model.schema.DeclaredField;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Consumer;

/** A growable, reusable buffer of generated events, one JSON object per line. Not thread-safe. */
public final class NdjsonBuffer {
  private static final int MAX_LINE_BYTES = 2048;
  private static final byte[] ID_PREFIX = encodeText("{\"event_id\":\"");
  private static final byte[] TIME_PREFIX = encodeText("\",\"event_time\":");
  private static final byte[] COST_PREFIX = encodeText(",\"cost_micros\":");
  private static final byte[] REVENUE_PREFIX = encodeText(",\"revenue_micros\":");
  private static final byte[] LINE_SUFFIX = encodeText("}\n");
  private static final byte[][] TYPE_MEMBERS =
      WideSchema.SCHEMA.listEventTypes().stream()
          .map(type -> encodeText(",\"type\":\"" + WideSchema.SCHEMA.getTypeName(type) + "\""))
          .toArray(byte[][]::new);
  private static final Map<Dimension, byte[]> DIMENSION_PREFIXES = new TreeMap<>();
  private static final Map<Measure, byte[]> AMOUNT_PREFIXES = new TreeMap<>();

  static {
    for (DeclaredField field : WideSchema.SCHEMA.fields()) {
      byte[] prefix = encodeText(",\"" + field.name() + "\":");
      if (field.kind().isDimension()) {
        DIMENSION_PREFIXES.put(field.toDimension(), prefix);
      } else if (field.kind().isAmount()) {
        AMOUNT_PREFIXES.put(field.toAmount().measure(), prefix);
      }
    }
  }

  // Last in, first out, so that the buffer in use is likely to be in a CPU cache.
  private static final Deque<NdjsonBuffer> IDLE_BUFFERS =
      new LinkedBlockingDeque<>(Runtime.getRuntime().availableProcessors());

  private byte[] bytes = new byte[4 * MAX_LINE_BYTES];
  private int length;

  /** Returns what writer appends to an empty, pooled buffer. Thread-safe. */
  public static byte[] createBytes(Consumer<NdjsonBuffer> writer) {
    NdjsonBuffer buffer =
        Objects.requireNonNullElseGet(IDLE_BUFFERS.pollFirst(), NdjsonBuffer::new);
    writer.accept(buffer);
    byte[] result = buffer.toByteArray();
    buffer.clear();
    IDLE_BUFFERS.offerFirst(buffer);
    return result;
  }

  public void clear() {
    length = 0;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, length);
  }

  public int getLength() {
    return length;
  }

  public void writeTo(OutputStream output) throws IOException {
    output.write(bytes, 0, length);
  }

  void appendEvent(GeneratedEvent event) {
    if (bytes.length - length < MAX_LINE_BYTES) {
      bytes = Arrays.copyOf(bytes, Math.multiplyExact(bytes.length, 2));
    }
    appendBytes(ID_PREFIX);
    appendBytes(encodeText(event.formatId()));
    appendBytes(TIME_PREFIX);
    appendDecimal(event.eventTimeMs());
    appendBytes(TYPE_MEMBERS[event.type().getCode()]);
    appendBytes(event.ad().json().bytes);
    appendBytes(event.placement().json().bytes);
    appendBytes(event.region().json().bytes);
    appendBytes(event.client().json().bytes);
    appendBytes(COST_PREFIX);
    appendDecimal(event.costMicros());
    appendBytes(REVENUE_PREFIX);
    appendDecimal(event.revenueMicros());
    if (event.isWide()) {
      appendDeclaredValues(WideSchema.sampleValues(event));
    }
    appendBytes(LINE_SUFFIX);
  }

  /** Leaves out the defaults, as senders do. */
  private void appendDeclaredValues(DeclaredValues values) {
    DIMENSION_PREFIXES.forEach(
        (dimension, prefix) -> {
          byte[] tuple = values.getTuple(dimension.getGroup());
          if (tuple.length > 0) {
            appendBytes(prefix);
            if (dimension.isNumeric()) {
              appendDecimal(Tuples.readDeclaredLong(tuple, 0, tuple.length));
            } else {
              bytes[length++] = '"';
              appendBytes(tuple);
              bytes[length++] = '"';
            }
          }
        });
    AMOUNT_PREFIXES.forEach(
        (amount, prefix) -> {
          long value = values.getAmount(amount);
          if (value != 0) {
            appendBytes(prefix);
            if (value < 0) {
              bytes[length++] = '-';
            }
            appendDecimal(Math.abs(value));
          }
        });
  }

  private void appendBytes(byte[] source) {
    System.arraycopy(source, 0, bytes, length, source.length);
    length += source.length;
  }

  /** Appends a value in [0, 10^18). */
  private void appendDecimal(long value) {
    int start = length++;
    for (long limit = 10; value >= limit; limit *= 10) {
      length++;
    }
    long remaining = value;
    for (int index = length - 1; index >= start; index--) {
      bytes[index] = (byte) ('0' + remaining % 10);
      remaining /= 10;
    }
  }

  private static byte[] encodeText(String asciiText) {
    return asciiText.getBytes(ISO_8859_1);
  }
}
