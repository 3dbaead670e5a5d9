package com.caravel.adrollup.transport;

import java.util.stream.Stream;

/**
 * The parts into which a central node divides its heap. No part borrows from another, so no user of
 * memory can starve a different one. The parts add up to 85%; the rest is for protocol state, file
 * metadata and the garbage collector.
 */
public enum MemoryBudget {
  /** The active and the flushing memtable, and flushed ones that snapshots still pin. */
  MEMTABLES(12),
  /** Batches that are requested, queued, or decoded for a fold. */
  FOLDS(4),
  /** The mirrors' cached and outstanding batches. */
  MIRRORS(4),
  /** The handoff log, and rows and blocks of files that a replica serves to peers or receives. */
  REPAIRS(4),
  /** Merges of segments, and builds of cubes and rollups, also for sealing. */
  COMPACTION(6),
  /** The conversion of one dictionary generation to an immutable file. */
  DICTIONARY_CONVERSION(2),
  /** One merge of dictionaries, for a sealed day or for their union. */
  DICTIONARY_MERGE(5),
  /** Decoded parts of files, and pages of the archive. */
  FILE_CACHES(2),
  /** Fetched batches and body hashes of the log audit. */
  AUDITS(2),
  /** Parts of files that a backup transfers. */
  BACKUPS(2),
  /** Hash tables, arrays and dictionary caches of running scans. */
  QUERY_PASSES(8),
  /** Plans and results on the replica that computes them. */
  SHARD_RESULTS(6),
  /** Encoded results that a coordinator has yet to read from a replica. */
  UNSENT_RESULTS(2),
  /** Results of shards that a coordinator holds and merges. */
  MERGES(9),
  /** Reports, pages and exports that clients are receiving. */
  RESPONSES(6),
  /** Rounds and sort buffers of asynchronous reports. */
  ASYNC_REPORTS(3),
  /** Dictionaries and pages of the serving tables that a node builds or verifies. */
  TABLE_BUILDS(3),
  /** Rows that a replica reads for serving tables, and the digests of its flushes. */
  TABLE_EXPORTS(1),
  /** Merged dictionaries of serving tables, and groups that a merge has yet to fetch from them. */
  TABLE_CACHES(4);

  private final int percent;

  MemoryBudget(int percent) {
    this.percent = percent;
  }

  /** Returns the size of the heap that belongs to no part. */
  public static long getRemainderBytes() {
    return Runtime.getRuntime().maxMemory()
        - Stream.of(values()).mapToLong(MemoryBudget::getBytes).sum();
  }

  /** Returns the size of this part in this JVM. */
  public long getBytes() {
    return Runtime.getRuntime().maxMemory() / 100 * percent;
  }
}
