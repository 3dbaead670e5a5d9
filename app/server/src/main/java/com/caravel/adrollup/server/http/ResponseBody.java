package com.caravel.adrollup.server.http;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/**
 * A buffered response body with a minimum rate. Not thread-safe.
 *
 * <p>{@link #flush} and {@link #close} do nothing. Only {@link #finish} ends the body, so a writer
 * that closes the stream while it fails cannot make a truncated body appear complete.
 */
final class ResponseBody extends OutputStream {
  private static final int INITIAL_BUFFER_BYTES = 1 << 10;
  private static final int MAX_BUFFER_BYTES = 64 << 10;

  private final HttpStream stream;
  private final TransferTimer timer;
  private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_BUFFER_BYTES);

  ResponseBody(HttpStream stream, HttpLimits limits) {
    this.stream = stream;
    timer = new TransferTimer(limits);
  }

  @Override
  public void write(int value) throws IOException {
    ensureCapacity();
    buffer.put((byte) value);
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    int writtenCount = 0;
    while (writtenCount < length) {
      ensureCapacity();
      int count = Math.min(buffer.remaining(), length - writtenCount);
      buffer.put(source, offset + writtenCount, count);
      writtenCount += count;
    }
  }

  void finish() throws IOException {
    sendBuffer(true);
  }

  private void ensureCapacity() throws IOException {
    if (buffer.hasRemaining()) {
      return;
    }
    if (buffer.capacity() < MAX_BUFFER_BYTES) {
      buffer = ByteBuffer.allocate(buffer.capacity() * 8).put(buffer.flip());
    } else {
      sendBuffer(false);
    }
  }

  void sendBuffer(boolean last) throws IOException {
    timer.addBytes(buffer.position());
    timer.awaitClient(stream.sendContent(buffer.flip(), last));
    buffer.clear();
  }
}
