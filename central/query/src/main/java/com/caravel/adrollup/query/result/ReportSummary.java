package com.caravel.adrollup.query.result;

import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a report that are not its rows.
 *
 * @param totals a row without keys, if the query asked for totals
 * @param unmatchedTimes the parts of the comparison range that are in no time bucket
 */
public record ReportSummary(
    @Nullable ReportRow totals, List<UnmatchedTime> unmatchedTimes, ScanStats stats) {
  public static final ReportSummary EMPTY = new ReportSummary(null, List.of(), ScanStats.NONE);

  /**
   * The sums of the range of {@code query}, whose only keys are those that keep currencies apart.
   */
  public record UnmatchedTime(ReportQuery query, List<ReportRow> rows) {}
}
