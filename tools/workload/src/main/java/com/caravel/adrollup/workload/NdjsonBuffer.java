package com.caravel.adrollup.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.caravel.adrollup.model.event.EventType;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Consumer;

/** A growable, reusable buffer of generated events, one JSON object per line. Not thread-safe. */
public final class NdjsonBuffer {
  private static final int MAX_LINE_BYTES = 640;
  private static final byte[] ID_PREFIX = encodeText("{\"event_id\":\"");
  private static final byte[] TIME_PREFIX = encodeText("\",\"event_time\":");
  private static final byte[] COST_PREFIX = encodeText(",\"cost_micros\":");
  private static final byte[] REVENUE_PREFIX = encodeText(",\"revenue_micros\":");
  private static final byte[] LINE_SUFFIX = encodeText("}\n");
  private static final byte[][] TYPE_MEMBERS =
      EventType.BUILT_IN.stream()
          .map(type -> encodeText(",\"type\":\"" + type.getApiName() + "\""))
          .toArray(byte[][]::new);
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
    appendBytes(LINE_SUFFIX);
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
