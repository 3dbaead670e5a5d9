package com.caravel.adrollup.model.query;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a request that only the coordinator reads.
 *
 * @param totals adds the metrics of all matching events, before {@code having} and {@code limit}
 * @param comparisonRange adds each row's metrics in this range, from the same snapshots
 * @param integersAsStrings writes ids and sums as JSON strings
 * @param advertisers the request's list of several advertisers, for authorization; otherwise empty.
 *     The query's filter selects them.
 * @param offset the number of rows to skip, after which {@code limit} counts
 * @param rowCount adds the number of rows before {@code offset} and {@code limit}
 * @param names adds the catalog's name beside each id
 * @param shardsOnly answers without serving tables
 */
public record ReportOptions(
    CompletenessRequirement requirement,
    boolean totals,
    @Nullable TimeRange comparisonRange,
    boolean integersAsStrings,
    List<Long> advertisers,
    int offset,
    boolean rowCount,
    boolean names,
    boolean shardsOnly,
    ReportShape shape) {
  public static final ReportOptions DEFAULT =
      new ReportOptions(CompletenessRequirement.NONE, false, null, false);

  /** The default options, with {@code rowCount}. */
  public static final ReportOptions COUNTING_ROWS =
      new ReportOptions(
          CompletenessRequirement.NONE, false, null, false, List.of(), 0, true, false, false);

  public ReportOptions {
    advertisers = List.copyOf(advertisers);
  }

  /** Creates the options of a report without a shape. */
  public ReportOptions(
      CompletenessRequirement requirement,
      boolean totals,
      @Nullable TimeRange comparisonRange,
      boolean integersAsStrings,
      List<Long> advertisers,
      int offset,
      boolean rowCount,
      boolean names,
      boolean shardsOnly) {
    this(
        requirement,
        totals,
        comparisonRange,
        integersAsStrings,
        advertisers,
        offset,
        rowCount,
        names,
        shardsOnly,
        ReportShape.NONE);
  }

  public ReportOptions(
      CompletenessRequirement requirement,
      boolean totals,
      @Nullable TimeRange comparisonRange,
      boolean integersAsStrings) {
    this(
        requirement, totals, comparisonRange, integersAsStrings, List.of(), 0, false, false, false);
  }

  public ReportOptions withShape(ReportShape newShape) {
    return new ReportOptions(
        requirement,
        totals,
        comparisonRange,
        integersAsStrings,
        advertisers,
        offset,
        rowCount,
        names,
        shardsOnly,
        newShape);
  }
}
