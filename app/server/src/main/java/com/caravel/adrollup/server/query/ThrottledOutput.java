package com.caravel.adrollup.server.query;

import com.caravel.adrollup.server.http.Exchange;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.Semaphore;

/**
 * Limits the cores that encode large responses. Request threads are virtual and are not preempted,
 * so a few such responses would otherwise delay every other request. The writer holds a permit
 * while it fills a buffer, and none while the client receives it. Not thread-safe.
 */
final class ThrottledOutput extends OutputStream {
  private static final int BUFFER_BYTES = 64 << 10;

  private final OutputStream target;
  private final Semaphore permits;

  private ThrottledOutput(OutputStream target, Semaphore permits) {
    this.target = target;
    this.permits = permits;
  }

  /** Runs {@code writer}, which must block only on its output, with one of {@code permits}. */
  static void writeBody(Exchange.BodyWriter writer, OutputStream target, Semaphore permits)
      throws IOException, InterruptedException {
    permits.acquire();
    try {
      OutputStream output =
          new BufferedOutputStream(new ThrottledOutput(target, permits), BUFFER_BYTES);
      writer.writeTo(output);
      output.flush();
    } finally {
      permits.release();
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread that never blocks keeps its carrier.
  public void write(byte[] source, int offset, int length) throws IOException {
    permits.release();
    try {
      target.write(source, offset, length);
      Thread.yield();
    } finally {
      permits.acquireUninterruptibly();
    }
  }
}
