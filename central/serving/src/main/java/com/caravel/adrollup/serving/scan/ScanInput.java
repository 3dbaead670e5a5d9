package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.List;

/**
 * The arguments of one scan. See {@link TableScanner#computeGroups}.
 *
 * @param query has the shape of {@code selection}
 * @param allowsIcebergs lets the scan read only the heavy keys, so that its sums are lower bounds
 * @param isOptional lets the scan only count its groups if memory is short
 */
record ScanInput(
    ReportQuery query,
    GroupSelection selection,
    List<TableRead> reads,
    List<PartialResult> deltas,
    boolean allowsIcebergs,
    boolean isOptional) {
  ScanInput(
      ReportQuery query,
      GroupSelection selection,
      List<TableRead> reads,
      List<PartialResult> deltas,
      boolean allowsIcebergs) {
    this(query, selection, reads, deltas, allowsIcebergs, false);
  }

  /** Returns a scan of more groups than this one needs, as far as there is memory for them. */
  ScanInput widenSelection(ReportQuery newQuery, GroupSelection newSelection) {
    return new ScanInput(newQuery, newSelection, reads, deltas, allowsIcebergs, true);
  }

  ScanInput withSelection(ReportQuery newQuery, GroupSelection newSelection) {
    return new ScanInput(newQuery, newSelection, reads, deltas, allowsIcebergs, isOptional);
  }
}
