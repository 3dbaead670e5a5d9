package com.caravel.adrollup.query.coordinator;

/** How a query uses its session. */
public enum QueryKind {
  /** A client waits. A snapshot is released with its first result, unless that needs more calls. */
  SINGLE_CALL,
  /** A client waits, and the snapshots stay pinned until the query ends. */
  MULTIPLE_CALLS,
  /** Like {@link #SINGLE_CALL}, and a home replica may answer instead of the shards. */
  SIMPLE_REPORT,

  /** Like {@link #MULTIPLE_CALLS}, and a home replica may answer instead of the shards. */
  COMPOSITE_REPORT,

  /** No client waits. It uses the background queue and has its own timeout. */
  BACKGROUND;

  boolean hasMultipleCalls() {
    return this != SINGLE_CALL && this != SIMPLE_REPORT;
  }

  boolean allowsHome() {
    return this == SIMPLE_REPORT || this == COMPOSITE_REPORT;
  }
}
