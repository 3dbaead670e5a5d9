package com.caravel.adrollup.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a request body that have arrived and are not yet read. The connection's flow control
 * bounds their number. Thread-safe, for one reader.
 */
final class ReceiveBuffer {
  /** Bounds the overhead of a body that arrives in tiny parts. */
  private static final int MIN_CHUNK_BYTES = 1 << 10;

  /** Copies, because a slice would keep all of a socket's buffer allocated. */
  private final Deque<ByteBuf> chunks = new ArrayDeque<>(1);

  private int byteCount;
  private boolean isReleased;
  private volatile boolean isComplete;
  private @Nullable ClientException failure;
  private @Nullable CompletableFuture<Boolean> readable;

  /** Takes arriving bytes in place of the chunks. */
  private @Nullable Consumer<ByteBuf> receiver;

  synchronized void appendBytes(ByteBuf data, boolean isLast) {
    int length = data.readableBytes();
    isComplete = isLast;
    if (length == 0 || isReleased) {
      return;
    }
    if (receiver != null) {
      receiver.accept(data);
      return;
    }
    if (chunks.isEmpty() || chunks.getLast().writableBytes() < length) {
      // The only chunk of a small request is cheaper outside the pool.
      chunks.add(
          isLast
              ? Unpooled.wrappedBuffer(new byte[length]).clear()
              : ByteBufAllocator.DEFAULT.buffer(Math.max(length, MIN_CHUNK_BYTES)));
    }
    chunks.getLast().writeBytes(data, data.readerIndex(), length);
    byteCount += length;
  }

  /**
   * Passes the buffered bytes and all further ones to newReceiver, which must not throw. After
   * null, bytes are buffered again.
   */
  synchronized void setReceiver(@Nullable Consumer<ByteBuf> newReceiver) {
    receiver = newReceiver;
    while (receiver != null && !chunks.isEmpty()) {
      ByteBuf chunk = chunks.remove();
      byteCount -= chunk.readableBytes();
      receiver.accept(chunk);
      chunk.release();
    }
  }

  /** Returns why the body will never be complete, or null. */
  synchronized @Nullable ClientException findFailure() {
    return isComplete ? null : failure;
  }

  /** Drops the buffered bytes and all further ones. */
  synchronized void releaseChunks() {
    isReleased = true;
    chunks.forEach(ByteBuf::release);
    chunks.clear();
    byteCount = 0;
  }

  /** Makes the read after the buffered bytes throw cause, unless the body is complete. */
  synchronized void failInput(ClientException cause) {
    failure = Objects.requireNonNullElse(failure, cause);
  }

  /** Returns whether the last byte has arrived. */
  boolean isComplete() {
    return isComplete;
  }

  synchronized int getBufferedByteCount() {
    return byteCount;
  }

  /** Returns the number of bytes copied, which is 0 if none is buffered, and -1 at the end. */
  synchronized int takeBytes(byte[] target, int offset, int maxLength) throws ClientException {
    ByteBuf chunk = chunks.peek();
    if (chunk == null) {
      if (failure != null && !isComplete) {
        throw failure;
      }
      return isComplete ? -1 : 0;
    }
    int length = Math.min(maxLength, chunk.readableBytes());
    chunk.readBytes(target, offset, length);
    byteCount -= length;
    if (!chunk.isReadable()) {
      chunks.remove().release();
    }
    return length;
  }

  /** Completes at once if a read would not return 0, and otherwise with {@link #wakeReader}. */
  synchronized CompletableFuture<Boolean> waitForInput() {
    if (byteCount > 0 || isComplete || failure != null) {
      return CompletableFuture.completedFuture(true);
    }
    readable = new CompletableFuture<>();
    return readable;
  }

  void wakeReader() {
    CompletableFuture<Boolean> waiting;
    synchronized (this) {
      waiting = readable;
      readable = null;
    }
    if (waiting != null) {
      waiting.complete(true);
    }
  }
}
