package com.caravel.adrollup.query.output;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.result.ReportStats;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;

/**
 * All that an output format writes apart from the rows.
 *
 * @param summary a result of {@link JsonReportWriter#createSummary}, which must not be modified
 * @param allowsPartial whether the client has said that it reads the completeness elsewhere than in
 *     the rows
 */
public record ReportMetadata(
    ReportQuery query,
    ObjectNode summary,
    boolean truncated,
    Completeness completeness,
    ReportStats stats,
    ReportNames names,
    boolean allowsPartial) {
  static final String COMPLETENESS_FIELD = "completeness";

  public static ReportMetadata of(Report report, ReportNames names, boolean allowsPartial)
      throws IOException {
    return new ReportMetadata(
        report.query(),
        JsonReportWriter.createSummary(report.query(), report.rowCount(), report.summary()),
        report.truncated(),
        report.completeness(),
        report.stats(),
        names,
        allowsPartial);
  }

  /**
   * Returns whether each row of a file says that it is partial, since a saved file has no headers.
   */
  boolean marksRowsPartial() {
    return !allowsPartial && completeness.status() == Completeness.Status.PARTIAL;
  }
}
