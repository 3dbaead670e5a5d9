package com.caravel.adrollup.benchmarks.peer;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Limits the number of concurrent queries, in order of arrival. Thread-safe. */
final class QueryQueue {
  private static final int TIMEOUT_SECONDS = 15;

  interface Query {
    String execute() throws IOException;
  }

  private final Semaphore permits;

  QueryQueue(int concurrency) {
    permits = new Semaphore(concurrency, true);
  }

  String executeQuery(Query query) throws IOException, InterruptedException {
    if (!permits.tryAcquire(TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw new IOException("Queued for more than %d s".formatted(TIMEOUT_SECONDS));
    }
    try {
      return query.execute();
    } finally {
      permits.release();
    }
  }
}
