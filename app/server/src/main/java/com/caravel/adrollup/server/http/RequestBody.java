package com.caravel.adrollup.server.http;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request body with a size limit and a minimum rate. Not thread-safe. */
final class RequestBody extends InputStream {
  private static final long MAX_DISCARDED_BYTES = 256L << 20;

  /** Is never read, so all threads can write to it. */
  private static final byte[] DISCARD_BUFFER = new byte[16 << 10];

  private final HttpStream stream;
  private final ReceiveBuffer buffer;
  private final TransferTimer timer;
  private long maxBytes;
  private boolean started;
  private boolean failed;

  RequestBody(HttpStream stream, HttpLimits limits) {
    this.stream = stream;
    buffer = stream.getReceiveBuffer();
    timer = new TransferTimer(limits);
  }

  /** Sets the size limit, and refuses a body whose declared length exceeds it. */
  void setLimit(long newMaxBytes) {
    maxBytes = newMaxBytes;
    checkSize(stream.getContentLength());
  }

  @Override
  public byte[] readAllBytes() throws IOException {
    if (!buffer.isComplete()) {
      return super.readAllBytes();
    }
    byte[] bytes = new byte[buffer.getBufferedByteCount()];
    var _ = readNBytes(bytes, 0, bytes.length);
    return bytes;
  }

  @Override
  public int read() throws IOException {
    byte[] target = new byte[1];
    return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = length == 0 ? 0 : awaitBytes(target, offset, length);
    checkSize(timer.getByteCount());
    return count;
  }

  /** Implements {@link Exchange#receiveBody}. This object must not be used until that ends. */
  CompletableFuture<Void> forwardBytes(Consumer<ByteBuf> consumer) {
    Forwarder forwarder = new Forwarder(consumer);
    stream.getConnection().execute(forwarder::start);
    return forwarder.result;
  }

  /**
   * Reads and drops what has not arrived yet. Closing a socket with unread bytes resets the
   * connection, and a client that is still sending would then never see the refusal.
   */
  void discardRemainder() {
    boolean clientIsSending = started || !stream.expectsContinue();
    try {
      while (clientIsSending
          && !failed
          && !buffer.isComplete()
          && timer.getByteCount() < MAX_DISCARDED_BYTES) {
        var _ = awaitBytes(DISCARD_BUFFER, 0, DISCARD_BUFFER.length);
      }
    } catch (IOException e) {
      // The response is already sent, and a stream with an incomplete request is then closed.
    }
  }

  private int awaitBytes(byte[] target, int offset, int length) throws IOException {
    startReading();
    failed = true;
    int count;
    while ((count = buffer.takeBytes(target, offset, length)) == 0) {
      timer.awaitClient(buffer.waitForInput());
    }
    failed = false;
    if (count > 0) {
      timer.addBytes(count);
      if (buffer.getBufferedByteCount() == 0) {
        stream.requestInput();
      }
    }
    return count;
  }

  private void startReading() {
    if (!started && stream.expectsContinue()) {
      stream.sendContinue();
    }
    started = true;
  }

  /** Passes the body to a consumer. Only the connection's event loop calls it. */
  private final class Forwarder {
    final CompletableFuture<Void> result = new CompletableFuture<>();

    private final Consumer<ByteBuf> consumer;
    private @Nullable Throwable refusal;

    Forwarder(Consumer<ByteBuf> consumer) {
      this.consumer = consumer;
    }

    void start() {
      startReading();
      buffer.setReceiver(this::acceptBytes);
      checkProgress();
    }

    /** Runs inside the protocol's decoder, so a refusal takes effect only after the read. */
    private void acceptBytes(ByteBuf data) {
      try {
        timer.addBytes(data.readableBytes());
        checkSize(timer.getByteCount());
        consumer.accept(data);
      } catch (RuntimeException e) {
        refusal = e;
        buffer.setReceiver(null);
      }
    }

    private void checkProgress() {
      stream.requestInput();
      ClientException inputFailure = buffer.findFailure();
      if (refusal != null) {
        result.completeExceptionally(refusal);
      } else if (inputFailure != null) {
        failInput(inputFailure);
      } else if (buffer.isComplete()) {
        result.complete(null);
      } else {
        awaitInput();
      }
    }

    private void awaitInput() {
      long startNanos = System.nanoTime();
      Future<?> timeout =
          stream
              .getConnection()
              .getChannel()
              .eventLoop()
              .schedule(
                  () -> failInput(ClientException.timedOut(timer.getByteCount())),
                  timer.getMaxWaitNanos(),
                  TimeUnit.NANOSECONDS);
      var _ =
          buffer
              .waitForInput()
              .thenRun(
                  () -> {
                    if (timeout.cancel(false)) {
                      timer.addWait(System.nanoTime() - startNanos);
                      checkProgress();
                    }
                  });
    }

    private void failInput(ClientException cause) {
      failed = true;
      buffer.setReceiver(null);
      result.completeExceptionally(cause);
    }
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
