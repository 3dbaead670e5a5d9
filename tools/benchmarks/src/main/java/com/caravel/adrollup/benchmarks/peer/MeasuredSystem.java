package com.caravel.adrollup.benchmarks.peer;

import com.caravel.adrollup.benchmarks.load.EventSink;
import com.caravel.adrollup.benchmarks.load.QueryTarget;
import com.caravel.adrollup.benchmarks.load.WorkloadOptions;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.TimeoutException;

/** A running system in a comparison. Thread-safe. */
public interface MeasuredSystem extends EventSink, QueryTarget, Closeable {
  /**
   * Bytes per event of one copy: raw rows with their dictionaries, and what is derived from them.
   */
  record StorageSize(double rawBytes, double rollupBytes, double indexBytes) {}

  String getVersion() throws IOException, InterruptedException;

  /** Returns the number of live events to send in one request. */
  int getBatchSize(WorkloadOptions workload);

  /** Loads batches [startIndex, endIndex) of plan, and returns once they are visible. */
  void loadHistory(DeliveryPlan plan, long startIndex, long endIndex)
      throws IOException, InterruptedException, TimeoutException;

  /** Waits until all events are visible and background compaction is idle. */
  void waitUntilCompacted() throws IOException, InterruptedException, TimeoutException;

  /** Does untimed maintenance after the history is loaded. */
  default void optimizeHistory() throws IOException, InterruptedException {}

  /** Returns the gauges that show whether compaction keeps up. */
  String describeState() throws IOException, InterruptedException;

  /** Returns whether {@link #getCpuSeconds} includes the threads of this process. */
  boolean isEmbedded();

  /** Returns the CPU time of the system so far, without that of generating the history. */
  double getCpuSeconds();

  StorageSize getStorageSize() throws IOException, InterruptedException;

  /** Converts the answer to request to the rows of adrollup's API. */
  JsonNode parseRows(JsonNode request, String answer) throws IOException;
}
