package com.caravel.adrollup.transport;

import java.nio.ByteBuffer;

/**
 * A request or response.
 *
 * @param payload a heap buffer whose remaining bytes travel beside the body. The sender must not
 *     modify them afterwards. A received payload starts at position 0 and may have an array offset.
 */
public record Message<T>(T body, ByteBuffer payload) {
  public static final int MAX_PAYLOAD_BYTES = 64 << 20;

  public Message {
    if (payload.remaining() > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payload has %d bytes, above the limit of %d"
              .formatted(payload.remaining(), MAX_PAYLOAD_BYTES));
    }
  }

  /** Returns a message without a payload. */
  public static <T> Message<T> of(T body) {
    return new Message<>(body, ByteBuffer.allocate(0));
  }
}
