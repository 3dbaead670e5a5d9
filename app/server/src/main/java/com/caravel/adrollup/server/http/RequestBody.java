package com.caravel.adrollup.server.http;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import java.io.IOException;
import java.io.InputStream;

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
    if (!started && stream.expectsContinue()) {
      stream.sendContinue();
    }
    started = true;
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
