package com.caravel.adrollup.transport.netty;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The unit of transfer on a connection between nodes. TLS protects its integrity.
 *
 * <p>Format, big-endian: int16 magic {@code AD}; int8 format version; int8 type; int64 requestId;
 * int32 content length; content.
 */
record Frame(Type type, long requestId, ByteBuffer content) {
  static final short MAGIC = 0x4144;
  static final byte FORMAT_VERSION = 1;
  static final int HEADER_BYTES = 16;

  /** A 64 MiB payload, and room for its envelope. */
  static final int MAX_CONTENT_BYTES = 80 << 20;

  enum Type {
    REQUEST(1),
    RESPONSE(2),
    /** Answers a request that has no response. The content is a UTF-8 explanation. */
    FAILURE(3),
    /** Asks for a {@link #PONG}. */
    PING(4),
    /** Shows that the sender is alive. */
    PONG(5);

    final byte code;

    Type(int code) {
      this.code = (byte) code;
    }

    static Type fromCode(byte code) throws IOException {
      for (Type type : values()) {
        if (type.code == code) {
          return type;
        }
      }
      throw new IOException("Frame has the unknown type=" + code);
    }
  }
}
