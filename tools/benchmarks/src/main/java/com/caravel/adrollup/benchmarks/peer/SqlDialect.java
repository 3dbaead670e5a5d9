package com.caravel.adrollup.benchmarks.peer;

import java.util.List;

/**
 * What differs between the peers' reports.
 *
 * @param rollups the materialized views, smallest first
 * @param hasIndexHint whether a time range needs a hint to use the day in the sort key
 */
record SqlDialect(List<Rollup> rollups, boolean hasIndexHint) {
  /** A table of sums by advertiser, dimensions and UTC buckets of grainMs. */
  record Rollup(long grainMs, List<String> dimensions) {
    String getTable() {
      return "rollup_" + String.join("_", dimensions);
    }
  }
}
