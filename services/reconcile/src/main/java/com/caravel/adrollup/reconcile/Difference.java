package com.caravel.adrollup.reconcile;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonProperty;

/** A discrepancy that reconciliation found on one replica. */
public record Difference(Kind kind, String node, String detail) {
  /** The comparison that failed. */
  public enum Kind {
    @JsonProperty("raw_rows")
    RAW_ROWS,
    @JsonProperty("rollup")
    ROLLUP,
    /** Stored runs of release 0.1.0 can have the alias. */
    @JsonAlias("home_replica")
    @JsonProperty("replica")
    REPLICA,
    @JsonProperty("site_log")
    SITE_LOG
  }
}
