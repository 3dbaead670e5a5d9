package com.caravel.adrollup.server.http;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Bounds the time that one body waits for its client. The server's own time is not counted. */
final class TransferTimer {
  private final HttpLimits limits;
  private long byteCount;
  private long waitedNanos;

  TransferTimer(HttpLimits limits) {
    this.limits = limits;
  }

  long getByteCount() {
    return byteCount;
  }

  void addBytes(long count) {
    byteCount += count;
  }

  void addWait(long nanos) {
    waitedNanos += nanos;
  }

  /** Returns the timeout of the next wait for the client. */
  long getMaxWaitNanos() {
    return Math.min(
        limits.getTransferTimeoutNanos(byteCount) - waitedNanos, limits.idleTimeout().toNanos());
  }

  /** Blocks until a read or write completes, or throws if the client is too slow. */
  void awaitClient(CompletableFuture<?> operation) throws IOException {
    long startNanos = System.nanoTime();
    try {
      operation.get(getMaxWaitNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      throw ClientException.timedOut(byteCount);
    } catch (ExecutionException e) {
      throw ClientException.disconnected();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for the client");
    } finally {
      addWait(System.nanoTime() - startNanos);
    }
  }
}
