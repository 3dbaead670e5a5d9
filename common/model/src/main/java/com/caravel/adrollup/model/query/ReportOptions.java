package com.caravel.adrollup.model.query;

import org.jspecify.annotations.Nullable;

/**
 * The parts of a request that do not affect which rows it selects. Shard execution ignores them.
 *
 * @param totals adds the metrics of all matching events, before {@code having} and {@code limit}
 * @param comparisonRange adds each row's metrics in this range, from the same snapshots
 * @param integersAsStrings writes ids and sums as JSON strings
 */
public record ReportOptions(
    CompletenessRequirement requirement,
    boolean totals,
    @Nullable TimeRange comparisonRange,
    boolean integersAsStrings) {
  public static final ReportOptions DEFAULT =
      new ReportOptions(CompletenessRequirement.NONE, false, null, false);
}
