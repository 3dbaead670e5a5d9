package com.caravel.adrollup.benchmarks.peer;

import java.util.List;

/**
 * What differs between the peers' reports.
 *
 * @param rollups the materialized views, smallest first
 * @param hasIndexHint whether a time range needs a hint to use the day in the sort key
 * @param rawSums the built-in sums of raw rows
 */
record SqlDialect(List<Rollup> rollups, boolean hasIndexHint, String rawSums) {
  SqlDialect(List<Rollup> rollups, boolean hasIndexHint) {
    this(rollups, hasIndexHint, SqlReport.RAW_SUMS);
  }

  /** Returns this dialect for events that have more than the three built-in types. */
  SqlDialect withDeclaredTypes() {
    return new SqlDialect(
        rollups,
        hasIndexHint,
        "coalesce(sum(type = 'impression'), 0)"
            + rawSums.substring(rawSums.indexOf(" AS sum_impressions")));
  }

  /** A table of sums by advertiser, dimensions and UTC buckets of grainMs. */
  record Rollup(long grainMs, List<String> dimensions) {
    String getTable() {
      return "rollup_" + String.join("_", dimensions);
    }
  }
}
