package com.caravel.adrollup.server.events;

import io.netty.buffer.ByteBuf;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * A whole request body in pooled blocks, so that no parser thread waits for a client. Not
 * thread-safe.
 */
final class BufferedBody {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int MAX_POOLED_BLOCKS =
      Math.clamp(Runtime.getRuntime().maxMemory() / 32 / BLOCK_BYTES, 16, 4096);

  /** A stack, because the block that was used last is the most likely to be in a CPU cache. */
  private static final BlockingDeque<byte[]> BLOCK_POOL =
      new LinkedBlockingDeque<>(MAX_POOLED_BLOCKS);

  private final IngestAdmission.Permit permit;
  private final List<byte[]> blocks = new ArrayList<>();
  private long byteCount;

  /** Creates an empty body, which reserves each block from permit. */
  BufferedBody(IngestAdmission.Permit permit) {
    this.permit = permit;
  }

  /** Appends a copy of the readable bytes of data. */
  void appendBytes(ByteBuf data) {
    for (int index = data.readerIndex(); index < data.writerIndex(); ) {
      int offset = (int) (byteCount % BLOCK_BYTES);
      if (offset == 0) {
        permit.reserveBytes(BLOCK_BYTES);
        blocks.add(
            Objects.requireNonNullElseGet(BLOCK_POOL.pollFirst(), () -> new byte[BLOCK_BYTES]));
      }
      int length = Math.min(BLOCK_BYTES - offset, data.writerIndex() - index);
      data.getBytes(index, blocks.getLast(), offset, length);
      index += length;
      byteCount += length;
    }
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the body, once. Closing the stream returns the blocks to the pool. */
  InputStream openStream() {
    List<InputStream> parts = new ArrayList<>();
    for (byte[] block : blocks) {
      long remainingBytes = byteCount - (long) parts.size() * BLOCK_BYTES;
      parts.add(new ByteArrayInputStream(block, 0, (int) Math.min(BLOCK_BYTES, remainingBytes)));
    }
    return new SequenceInputStream(Collections.enumeration(parts)) {
      @Override
      public void close() throws IOException {
        super.close();
        blocks.forEach(BLOCK_POOL::offerFirst);
        blocks.clear();
      }
    };
  }
}
