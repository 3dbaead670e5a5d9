package com.caravel.adrollup.server.events;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/** A whole request body in pooled blocks, so that no parser thread waits for a client. */
final class BufferedBody {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int MAX_POOLED_BLOCKS =
      Math.clamp(Runtime.getRuntime().maxMemory() / 32 / BLOCK_BYTES, 16, 4096);
  private static final BlockingQueue<byte[]> BLOCK_POOL =
      new ArrayBlockingQueue<>(MAX_POOLED_BLOCKS);

  private final List<byte[]> blocks = new ArrayList<>();
  private final List<InputStream> parts = new ArrayList<>();
  private long byteCount;

  /** Reads input to its end, and reserves each block from permit. */
  BufferedBody(InputStream input, IngestAdmission.Permit permit) throws IOException {
    int length;
    do {
      permit.reserveBytes(BLOCK_BYTES);
      byte[] block = Objects.requireNonNullElseGet(BLOCK_POOL.poll(), () -> new byte[BLOCK_BYTES]);
      length = input.readNBytes(block, 0, BLOCK_BYTES);
      blocks.add(block);
      parts.add(new ByteArrayInputStream(block, 0, length));
      byteCount += length;
    } while (length == BLOCK_BYTES);
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the body, once. Closing the stream returns the blocks to the pool. */
  InputStream openStream() {
    return new SequenceInputStream(Collections.enumeration(parts)) {
      @Override
      public void close() throws IOException {
        super.close();
        blocks.forEach(BLOCK_POOL::offer);
        blocks.clear();
      }
    };
  }
}
