package com.caravel.adrollup.server.http;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.eclipse.jetty.io.Connection;

/**
 * Writes the responses of small requests, one task at a time. The requests of one log batch end
 * together, so they share a thread's wake-up and, in HTTP/2, a system call. Thread-safe.
 */
final class ResponseQueue {
  /** A response that is ready. */
  @FunctionalInterface
  interface Write {
    /** Starts to write, without blocking or throwing, and calls endListener when that has ended. */
    void startWrite(Runnable endListener);
  }

  private final Executor executor;
  private Map<Connection, List<Write>> writesByConnection = new LinkedHashMap<>();
  private boolean isDraining;

  ResponseQueue(Executor executor) {
    this.executor = executor;
  }

  void addWrite(Connection connection, Write write) {
    synchronized (this) {
      writesByConnection.computeIfAbsent(connection, _ -> new ArrayList<>()).add(write);
      if (isDraining) {
        return;
      }
      isDraining = true;
    }
    executor.execute(this::drainWrites);
  }

  private void drainWrites() {
    for (var taken = takeWrites(); !taken.isEmpty(); taken = takeWrites()) {
      for (List<Write> writes : taken.values()) {
        // Jetty gathers the HTTP/2 frames that a write's callback adds into its next write.
        writes.removeLast().startWrite(() -> writes.forEach(write -> write.startWrite(() -> {})));
      }
    }
  }

  private synchronized Map<Connection, List<Write>> takeWrites() {
    Map<Connection, List<Write>> taken = writesByConnection;
    writesByConnection = new LinkedHashMap<>();
    isDraining = !taken.isEmpty();
    return taken;
  }
}
