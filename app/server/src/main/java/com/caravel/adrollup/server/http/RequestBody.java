package com.caravel.adrollup.server.http;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.thread.Invocable;
import org.jspecify.annotations.Nullable;

/** A request body with a size limit and a minimum rate. Not thread-safe. */
final class RequestBody extends InputStream {
  private static final long MAX_DISCARDED_BYTES = 256L << 20;
  private static final int LARGE_BODY_BYTES = 256 << 10;
  private static final int MAX_PREFETCHED_CHUNKS = 8;

  // Virtual threads are not preempted, and decrypting a fast sender's body never blocks. The limit
  // leaves one carrier thread to other requests and TLS handshakes (journal/site-cost.md).
  private static final Semaphore LARGE_READ_PERMITS =
      new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() - 1), true);

  private final Request request;
  private final TransferTimer timer;
  private Content.Chunk chunk = Content.Chunk.EMPTY;
  private long maxBytes;
  private boolean started;
  private boolean failed;

  RequestBody(Request request, HttpLimits limits) {
    this.request = request;
    timer = new TransferTimer(limits);
  }

  /** Sets the size limit, and refuses a body whose declared length exceeds it. */
  void setLimit(long newMaxBytes) {
    maxBytes = newMaxBytes;
    checkSize(request.getLength());
  }

  /** Returns whether the connection holds no further byte of this request. */
  boolean isReceived() {
    return chunk.isLast()
        || (!request.getHeaders().contains("Transfer-Encoding")
            && timer.getByteCount() >= request.getLength());
  }

  /**
   * Takes what has arrived of a body of known length, and returns whether that is all of it, so
   * that no read will block. Call this before any read.
   */
  boolean prefetchBody() {
    byte[] bytes = {};
    int length = 0;
    boolean isLast = false;
    for (int index = 0; index < MAX_PREFETCHED_CHUNKS && !isLast; index++) {
      Content.Chunk next = request.read();
      // The next read returns a failure again.
      if (next == null || Content.Chunk.isFailure(next)) {
        break;
      }
      started = true;
      if (next.hasRemaining()) {
        bytes = Arrays.copyOf(bytes, length + next.remaining());
        length += next.get(bytes, length, next.remaining());
      }
      isLast = next.isLast();
      next.release();
    }
    timer.addBytes(length);
    chunk = Content.Chunk.from(ByteBuffer.wrap(bytes), isLast);
    return isLast;
  }

  @Override
  public byte[] readAllBytes() throws IOException {
    return chunk.isLast() ? readNBytes(chunk.remaining()) : super.readAllBytes();
  }

  @Override
  public int read() throws IOException {
    return awaitBytes() ? Byte.toUnsignedInt(chunk.getByteBuffer().get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    return awaitBytes() ? chunk.get(target, offset, length) : -1;
  }

  /**
   * Reads and drops what the handler left. Closing a socket with unread bytes resets the
   * connection, and a client that is still sending would then never see the refusal.
   */
  void discardRemainder() {
    boolean clientIsSending = started || !request.getHeaders().contains("Expect", "100-continue");
    try {
      while (clientIsSending
          && !failed
          && !chunk.isLast()
          && timer.getByteCount() < MAX_DISCARDED_BYTES) {
        readChunk();
      }
    } catch (IOException e) {
      // The response is already sent, and Jetty closes a connection with an incomplete request.
    } finally {
      releaseChunk();
    }
  }

  private boolean awaitBytes() throws IOException {
    while (!chunk.hasRemaining() && !chunk.isLast()) {
      readChunk();
      checkSize(timer.getByteCount());
    }
    return chunk.hasRemaining();
  }

  private void readChunk() throws IOException {
    started = true;
    failed = true;
    releaseChunk();
    Content.Chunk next = pollChunk();
    while (next == null) {
      CompletableFuture<Boolean> readable = new CompletableFuture<>();
      request.demand(
          Invocable.from(Invocable.InvocationType.NON_BLOCKING, () -> readable.complete(true)));
      timer.awaitClient(readable);
      next = pollChunk();
    }
    if (Content.Chunk.isFailure(next)) {
      throw next.getFailure() instanceof TimeoutException
          ? ClientException.timedOut(timer.getByteCount())
          : ClientException.malformedBody(next.getFailure());
    }
    chunk = next;
    timer.addBytes(next.remaining());
    failed = false;
  }

  /** Returns the next chunk, or null if the client has not sent one yet. */
  private Content.@Nullable Chunk pollChunk() {
    if (timer.getByteCount() < LARGE_BODY_BYTES) {
      return request.read();
    }
    LARGE_READ_PERMITS.acquireUninterruptibly();
    try {
      return request.read();
    } finally {
      LARGE_READ_PERMITS.release();
    }
  }

  private void releaseChunk() {
    chunk.release();
    chunk = Content.Chunk.EMPTY;
  }

  private void checkSize(long byteCount) {
    if (byteCount > maxBytes) {
      throw new ServiceException(
          ErrorCategory.TOO_LARGE,
          "request_too_large",
          "The request body has at least %d bytes, but the limit is %d"
              .formatted(byteCount, maxBytes));
    }
  }
}
