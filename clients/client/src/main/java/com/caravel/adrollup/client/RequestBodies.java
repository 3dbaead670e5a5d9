package com.caravel.adrollup.client;

import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.util.concurrent.SubmissionPublisher;

/**
 * Creates request bodies. The JDK's own copies an array into 16 KB parts, and writes each alone.
 */
final class RequestBodies {
  private static final int SLICE_BYTES = 512 << 10;

  private RequestBodies() {}

  /** Returns a repeatable body of bytes[0, length), which must not change while it is in use. */
  static HttpRequest.BodyPublisher wrapBytes(byte[] bytes, int length) {
    if (length == 0) {
      return HttpRequest.BodyPublishers.noBody();
    }
    return HttpRequest.BodyPublishers.fromPublisher(
        subscriber -> {
          try (var slices =
              new SubmissionPublisher<ByteBuffer>(
                  Runnable::run, Math.ceilDiv(length, SLICE_BYTES))) {
            slices.subscribe(subscriber);
            for (int start = 0; start < length; start += SLICE_BYTES) {
              slices.submit(ByteBuffer.wrap(bytes, start, Math.min(SLICE_BYTES, length - start)));
            }
          }
        },
        length);
  }
}
