package com.caravel.adrollup.transport;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * A request or response.
 *
 * @param payloadParts heap buffers whose remaining bytes travel beside the body. The sender must
 *     not modify them afterwards. A received message has one, which starts at position 0 and may
 *     have an array offset.
 */
public record Message<T>(T body, List<ByteBuffer> payloadParts) {
  public static final int MAX_PAYLOAD_BYTES = 64 << 20;

  public Message {
    long byteCount = countBytes(payloadParts);
    if (byteCount > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payload has %d bytes, above the limit of %d".formatted(byteCount, MAX_PAYLOAD_BYTES));
    }
  }

  public Message(T body, ByteBuffer payload) {
    this(body, List.of(payload));
  }

  /** Returns the only part of the payload, or else a copy of all parts. */
  public ByteBuffer payload() {
    return payloadParts.size() == 1 ? payloadParts.getFirst() : concatenateBuffers(payloadParts);
  }

  /** Returns a copy of the remaining bytes of buffers. */
  public static ByteBuffer concatenateBuffers(List<ByteBuffer> buffers) {
    ByteBuffer result = ByteBuffer.allocate(Math.toIntExact(countBytes(buffers)));
    buffers.forEach(buffer -> result.put(buffer.duplicate()));
    return result.flip();
  }

  static long countBytes(List<ByteBuffer> buffers) {
    long byteCount = 0;
    for (ByteBuffer buffer : buffers) {
      byteCount += buffer.remaining();
    }
    return byteCount;
  }

  /** Returns a message without a payload. */
  public static <T> Message<T> of(T body) {
    return new Message<>(body, ByteBuffer.allocate(0));
  }
}
