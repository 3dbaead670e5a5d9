package com.caravel.adrollup.transport;

import com.caravel.adrollup.model.error.UnsupportedFormatException;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * The wire form of a request or response.
 *
 * <p>Format, big-endian: int8 format version; int8 length and UTF-8 clusterId; int32 generation;
 * int64 topologyVersion; int8 length and UTF-8 subject; int32 length and body, in the form of its
 * {@link Endpoint}; payload.
 *
 * <p>A request between central nodes has the format version {@link #CENTRAL_FORMAT_VERSION}, and
 * any other message {@link #COMMON_FORMAT_VERSION}. Both have the same layout.
 *
 * @param generation the sender's generation
 * @param subject the endpoint name in a request; {@link #SUCCESS} or {@link #FAILURE} in a response
 */
public record Envelope(
    int formatVersion,
    String clusterId,
    int generation,
    long topologyVersion,
    String subject,
    ByteBuffer body,
    ByteBuffer payload) {
  public static final String SUCCESS = "success";
  public static final String FAILURE = "failure";

  /** The version that site nodes of earlier releases read. */
  public static final int COMMON_FORMAT_VERSION = 1;

  /**
   * Makes central nodes of different releases refuse each other's requests. Raise it in every
   * release that changes their messages.
   */
  public static final int CENTRAL_FORMAT_VERSION = 2;

  private static final int FIXED_HEADER_BYTES = 19;

  /** Returns buffers whose concatenation is the wire form. The payload is not copied. */
  public List<ByteBuffer> encode() {
    return encodeWithPayload(List.of(payload));
  }

  /** Like {@link #encode}, with the concatenation of payloadParts as the payload. */
  List<ByteBuffer> encodeWithPayload(List<ByteBuffer> payloadParts) {
    byte[] clusterIdBytes = clusterId.getBytes(StandardCharsets.UTF_8);
    byte[] subjectBytes = subject.getBytes(StandardCharsets.UTF_8);
    ByteBuffer header =
        ByteBuffer.allocate(
            FIXED_HEADER_BYTES + clusterIdBytes.length + subjectBytes.length + body.remaining());
    header.put((byte) formatVersion).put((byte) clusterIdBytes.length).put(clusterIdBytes);
    header.putInt(generation).putLong(topologyVersion);
    header.put((byte) subjectBytes.length).put(subjectBytes);
    header.putInt(body.remaining()).put(body.duplicate());
    List<ByteBuffer> buffers = new ArrayList<>(1 + payloadParts.size());
    buffers.add(header.flip());
    payloadParts.forEach(part -> buffers.add(part.duplicate()));
    return buffers;
  }

  /** Parses the remaining bytes of message, which the body and payload then share. */
  public static Envelope decode(ByteBuffer message) throws IOException {
    ByteBuffer input = message.slice();
    try {
      byte formatVersion = input.get();
      UnsupportedFormatException.checkVersion("A message", formatVersion, CENTRAL_FORMAT_VERSION);
      if (formatVersion < COMMON_FORMAT_VERSION) {
        throw new IOException(
            "Message has formatVersion=%d, expected at least %d"
                .formatted(formatVersion, COMMON_FORMAT_VERSION));
      }
      return new Envelope(
          formatVersion,
          readString(input),
          input.getInt(),
          input.getLong(),
          readString(input),
          readSlice(input, input.getInt()),
          input.slice());
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new IOException("Message of %d bytes is truncated".formatted(message.remaining()), e);
    }
  }

  private static String readString(ByteBuffer input) {
    byte[] bytes = new byte[Byte.toUnsignedInt(input.get())];
    input.get(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }

  private static ByteBuffer readSlice(ByteBuffer input, int length) {
    ByteBuffer slice = input.slice(input.position(), length);
    input.position(input.position() + length);
    return slice;
  }
}
