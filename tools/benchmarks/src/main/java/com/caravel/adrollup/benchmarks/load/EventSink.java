package com.caravel.adrollup.benchmarks.load;

import java.io.IOException;

/** A system that stores events. Thread-safe. */
public interface EventSink {
  /** Returns once the batch is acknowledged. siteIndex refers to {@code DeliveryPlan.SITES}. */
  void sendBatch(int siteIndex, byte[] ndjson) throws IOException, InterruptedException;
}
