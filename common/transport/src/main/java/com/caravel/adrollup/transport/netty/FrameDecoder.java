package com.caravel.adrollup.transport.netty;

import com.caravel.adrollup.model.error.UnsupportedFormatException;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reassembles frames from a byte stream, copying each byte once. Not thread-safe. */
final class FrameDecoder {
  private final ByteBuffer header = ByteBuffer.allocate(Frame.HEADER_BYTES);
  private @Nullable Frame partialFrame;

  /** Consumes input up to the end of the next frame. Returns null if input ends before that. */
  @Nullable Frame decodeNext(ByteBuf input) throws IOException {
    Frame frame = partialFrame;
    if (frame == null) {
      if (!fillBuffer(header, input)) {
        return null;
      }
      frame = parseHeader(header.flip());
      header.clear();
    }
    if (!fillBuffer(frame.content(), input)) {
      partialFrame = frame;
      return null;
    }
    partialFrame = null;
    frame.content().flip();
    return frame;
  }

  private static Frame parseHeader(ByteBuffer header) throws IOException {
    short magic = header.getShort();
    byte formatVersion = header.get();
    if (magic == Frame.MAGIC) {
      UnsupportedFormatException.checkVersion("A frame", formatVersion, Frame.FORMAT_VERSION);
    }
    if (magic != Frame.MAGIC || formatVersion != Frame.FORMAT_VERSION) {
      throw new IOException(
          "Frame has magic=%04x and formatVersion=%d, expected %04x and %d"
              .formatted(magic, formatVersion, Frame.MAGIC, Frame.FORMAT_VERSION));
    }
    Frame.Type type = Frame.Type.fromCode(header.get());
    long requestId = header.getLong();
    int length = header.getInt();
    if (length < 0 || length > Frame.MAX_CONTENT_BYTES) {
      throw new IOException(
          "Frame has length=%d, but the limit is %d".formatted(length, Frame.MAX_CONTENT_BYTES));
    }
    return new Frame(type, requestId, ByteBuffer.allocate(length));
  }

  /** Returns whether target is now full. */
  private static boolean fillBuffer(ByteBuffer target, ByteBuf input) {
    int byteCount = Math.min(target.remaining(), input.readableBytes());
    input.readBytes(target.array(), target.arrayOffset() + target.position(), byteCount);
    return !target.position(target.position() + byteCount).hasRemaining();
  }
}
