package com.caravel.adrollup.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * The frames that wait for a connection. They leave in chunks, so that encryption never holds a
 * second copy of a large message. Not thread-safe.
 */
final class FrameQueue {
  private static final int CHUNK_BYTES = 128 << 10;

  /** A queued frame. Entries are compared by identity. */
  static final class Entry {
    private final ByteBuf bytes;

    private Entry(ByteBuf bytes) {
      this.bytes = bytes;
    }
  }

  private final long maxBytes;
  private final SequencedSet<Entry> entries = new LinkedHashSet<>();
  private final QueueBudget budget;
  private long byteCount;
  private boolean closed;

  FrameQueue(long maxBytes, QueueBudget budget) {
    this.budget = budget;
    this.maxBytes = maxBytes;
  }

  /** Queues a request or response, or throws if it is too large or the queue is already full. */
  Entry addMessage(Frame.Type type, long requestId, List<ByteBuffer> content) throws IOException {
    long length = 0;
    for (ByteBuffer part : content) {
      length += part.remaining();
    }
    if (length > Frame.MAX_CONTENT_BYTES) {
      throw new IOException(
          "Message has %d bytes, but the limit is %d".formatted(length, Frame.MAX_CONTENT_BYTES));
    }
    if (byteCount >= maxBytes || !budget.admitsMessage(byteCount)) {
      throw new IOException("The outbound queue is full with %d bytes".formatted(byteCount));
    }
    return addFrame(type, requestId, content);
  }

  /** Queues a frame regardless of the limit. */
  Entry addFrame(Frame.Type type, long requestId, List<ByteBuffer> content) {
    ByteBuffer[] parts = new ByteBuffer[content.size() + 1];
    int length = 0;
    for (int index = 0; index < content.size(); index++) {
      parts[index + 1] = content.get(index);
      length += content.get(index).remaining();
    }
    parts[0] =
        ByteBuffer.allocate(Frame.HEADER_BYTES)
            .putShort(Frame.MAGIC)
            .put(Frame.FORMAT_VERSION)
            .put(type.code)
            .putLong(requestId)
            .putInt(length)
            .flip();
    Entry entry = new Entry(Unpooled.wrappedBuffer(parts));
    entries.add(entry);
    addBytes(entry.bytes.readableBytes());
    return entry;
  }

  /** Drops entry, unless part of it has been sent. */
  void removeIfUnsent(Entry entry) {
    if (entry.bytes.readerIndex() == 0 && entries.remove(entry)) {
      addBytes(-entry.bytes.readableBytes());
    }
  }

  int size() {
    return entries.size();
  }

  /** Removes and returns the next bytes of a non-empty queue. */
  ByteBuf takeChunk() {
    ByteBuf bytes = entries.getFirst().bytes;
    ByteBuf chunk = bytes.readRetainedSlice(Math.min(CHUNK_BYTES, bytes.readableBytes()));
    addBytes(-chunk.readableBytes());
    if (!bytes.isReadable()) {
      entries.removeFirst();
    }
    return chunk;
  }

  /** Takes this queue out of the budget, because its frames will never leave. */
  void close() {
    budget.addBytes(closed ? 0 : -byteCount);
    closed = true;
  }

  private void addBytes(long addedBytes) {
    byteCount += addedBytes;
    budget.addBytes(closed ? 0 : addedBytes);
  }
}
