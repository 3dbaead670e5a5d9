package com.caravel.adrollup.query.report;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.query.result.ReportRow;
import java.util.List;

/** The finished rows of one query. */
record RowSet(List<ReportRow> rows, boolean truncated, ScanStats stats) {
  static final RowSet EMPTY = new RowSet(List.of(), false, ScanStats.NONE);

  static RowSet of(PartialResult result) {
    return new RowSet(ResultRow.listRows(result), result.isTruncated(), result.getStats());
  }
}
