package com.caravel.adrollup.query.coordinator;

/** How a query uses its session. */
public enum QueryKind {
  /** A client waits. A snapshot is released with its first result, unless that needs more calls. */
  SINGLE_CALL,
  /** A client waits, and the snapshots stay pinned until the query ends. */
  MULTIPLE_CALLS,

  /** No client waits. It uses the background queue and has its own timeout. */
  BACKGROUND;

  boolean hasMultipleCalls() {
    return this != SINGLE_CALL;
  }
}
