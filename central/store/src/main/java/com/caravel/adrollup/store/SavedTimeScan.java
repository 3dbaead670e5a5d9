package com.caravel.adrollup.store;

import java.util.Map;
import java.util.Set;

/**
 * Divides a snapshot's bodies by their times of saving, at a previous and a next cutoff. It is
 * valid while its snapshot is open. One worker at a time may use it.
 */
public interface SavedTimeScan {
  /**
   * One UTC hour of event time. A digest is a wrapping sum of a hash of each body and its time of
   * saving. It does not depend on which bodies are winners, and the digests of shards add up.
   *
   * @param previousDigest covers the bodies that were saved before the previous cutoff
   * @param nextDigest covers the bodies that were saved before the next cutoff
   * @param advertisers those with a row that was saved at or after the previous cutoff
   */
  record Hour(long previousDigest, long nextDigest, Set<Long> advertisers) {}

  /** Returns about how many rows the scan reads. */
  long estimateRowCount();

  boolean readsArchive();

  /** Does a bounded part of the scan on a worker, and returns false once the scan has finished. */
  boolean scanNextRows();

  /** Returns the result of the finished scan, by the start of each hour that has rows. */
  Map<Long, Hour> getHours();
}
