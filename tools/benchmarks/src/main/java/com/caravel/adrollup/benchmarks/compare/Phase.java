package com.caravel.adrollup.benchmarks.compare;

/** The steps of a comparison, in the order in which they run. */
enum Phase {
  /** Loads the history and measures its size. */
  LOAD,
  /** First-time and repeated queries. */
  QUERIES,
  /** Raw scans of each {@link ScanShape}. */
  SCANS,
  /** The highest rate of dashboard queries. */
  THROUGHPUT,
  /** First-time queries with a small page cache. */
  UNCACHED,
  /** Live ingest without queries. */
  INGEST,
  /** Live ingest with a query rate that does not overload the peers. */
  LIGHT,
  /** Live ingest with the full query rate. */
  PEAK;

  /** Returns whether the phase adds live events, which differ between systems. */
  boolean isLive() {
    return compareTo(INGEST) >= 0;
  }
}
