package com.caravel.adrollup.transport;

import com.caravel.adrollup.transport.system.LowPriorityThreadFactory;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The threads and the clock of the JVM. */
public final class SystemThreads implements Threads {
  public static final Threads INSTANCE = new SystemThreads();

  private SystemThreads() {}

  @Override
  public ThreadFactory createFactory(String name, Kind kind) {
    return switch (kind) {
      case WAITING -> Thread.ofVirtual().name(name).factory();
      case COMPUTING -> Thread.ofPlatform().daemon().name(name).factory();
      case BACKGROUND -> new LowPriorityThreadFactory(createFactory(name, Kind.COMPUTING));
    };
  }

  @Override
  public void sleep(long durationMs) throws InterruptedException {
    Thread.sleep(durationMs);
  }

  @Override
  public boolean awaitCompletion(CompletableFuture<?> future, long timeoutMs)
      throws InterruptedException {
    try {
      var _ = future.get(timeoutMs, TimeUnit.MILLISECONDS);
      return true;
    } catch (ExecutionException | CancellationException _) {
      return true;
    } catch (TimeoutException _) {
      return false;
    }
  }
}
