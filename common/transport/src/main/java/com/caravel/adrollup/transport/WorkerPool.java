package com.caravel.adrollup.transport;

/** A set of threads for work that must not run on the event loop. */
public enum WorkerPool {
  /** Blocking file operations that use little CPU. */
  DISK,
  /** Decoding, splitting and folding batches. */
  FOLD,
  /** Scanning and merging for queries. */
  QUERY,
  /** Expensive queries for which a client waits. They use the cores that {@link #QUERY} leaves. */
  BULK_QUERY,

  /** Floods of queries, and reads for which no client waits. It uses only idle cores. */
  LOW_PRIORITY_QUERY,
  /**
   * Building and verifying serving tables. It has normal priority, because an overload that the
   * lack of tables causes must not delay them.
   */
  TABLE_BUILD,
  /** The further threads of a backlog of serving tables. They yield the cores to reports. */
  TABLE_BACKLOG,
  /** Reading a shard's rows for the serving tables of any node. */
  TABLE_EXPORT,
  /** Compaction, scrubbing and other work that no client waits for. */
  BACKGROUND,
  /** Work that may wait for object storage. */
  ARCHIVE
}
