package com.caravel.adrollup.server.http;

import io.netty.buffer.ByteBuf;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a request body that have arrived and are not yet read. The connection's flow control
 * bounds their number. Thread-safe, for one reader.
 */
final class ReceiveBuffer {
  private static final byte[] NO_BYTES = {};

  private byte[] bytes = NO_BYTES;
  private int start;
  private int end;
  private volatile boolean isComplete;
  private @Nullable ClientException failure;
  private @Nullable CompletableFuture<Boolean> readable;

  synchronized void appendBytes(ByteBuf data, boolean isLast) {
    int length = data.readableBytes();
    if (end + length > bytes.length) {
      int requiredLength = end - start + length;
      byte[] target =
          requiredLength <= bytes.length
              ? bytes
              : new byte[Math.max(requiredLength, 2 * bytes.length)];
      System.arraycopy(bytes, start, target, 0, end - start);
      bytes = target;
      end -= start;
      start = 0;
    }
    data.getBytes(data.readerIndex(), bytes, end, length);
    end += length;
    isComplete = isLast;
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
    return end - start;
  }

  /** Returns the number of bytes copied, which is 0 if none is buffered, and -1 at the end. */
  synchronized int takeBytes(byte[] target, int offset, int maxLength) throws ClientException {
    if (start == end && isComplete) {
      return -1;
    }
    if (start == end && failure != null) {
      throw failure;
    }
    int length = Math.min(maxLength, end - start);
    System.arraycopy(bytes, start, target, offset, length);
    start += length;
    return length;
  }

  /** Completes at once if a read would not return 0, and otherwise with {@link #wakeReader}. */
  synchronized CompletableFuture<Boolean> waitForInput() {
    if (start < end || isComplete || failure != null) {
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
