package com.caravel.adrollup.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A response body whose reads time out. The JDK's request timeout ends with the headers. */
final class ReadTimeoutInputStream extends InputStream {
  private final InputStream input;
  private final Duration timeout;

  private ReadTimeoutInputStream(InputStream input, Duration timeout) {
    this.input = input;
    this.timeout = timeout;
  }

  static HttpResponse.BodyHandler<InputStream> createBodyHandler(Duration timeout) {
    return _ ->
        HttpResponse.BodySubscribers.mapping(
            HttpResponse.BodySubscribers.ofInputStream(),
            input -> new ReadTimeoutInputStream(input, timeout));
  }

  @Override
  public int read() throws IOException {
    byte[] target = new byte[1];
    return read(target, 0, 1) < 0 ? -1 : target[0] & 0xFF;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    CompletableFuture<Boolean> isExpired = new CompletableFuture<>();
    var _ =
        isExpired
            .completeOnTimeout(true, timeout.toNanos(), TimeUnit.NANOSECONDS)
            .thenAccept(this::closeIfExpired);
    try {
      int readCount = input.read(target, offset, length);
      if (isExpired.complete(false)) {
        return readCount;
      }
    } catch (IOException e) {
      if (isExpired.complete(false)) {
        throw e;
      }
    }
    throw new HttpTimeoutException("the response stalled for " + timeout.toMillis() + " ms");
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  /** Closing ends a blocked read. */
  private void closeIfExpired(boolean isExpired) {
    try {
      if (isExpired) {
        close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
