package com.caravel.adrollup.store;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Measure;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The events that a query reads, and the detail that it needs of them.
 *
 * @param advertiser null selects all advertisers
 * @param fromMs inclusive event time
 * @param toMs exclusive event time
 * @param dimensions the dimensions that the query groups by
 * @param bucketEnd maps a time in [fromMs, toMs) to the exclusive end of its time bucket. No
 *     selected rollup cell crosses such an end
 * @param condition selects rows. The caller applies it to each scan that is not {@linkplain
 *     Scan#isClustered clustered}
 * @param nonZeroMeasures if not empty, scans may omit events in which all of these measures are 0
 */
public record ScanRequest(
    @Nullable Long advertiser,
    long fromMs,
    long toMs,
    Set<Dimension> dimensions,
    LongUnaryOperator bucketEnd,
    Detail detail,
    RowCondition condition,
    Set<Measure> nonZeroMeasures) {
  /** The bucketEnd of a query that does not group by time. */
  public static final LongUnaryOperator SINGLE_BUCKET = _ -> Long.MAX_VALUE;

  /** Which events of a time cell, with equal values of the dimensions, one row may add up. */
  public enum Detail {
    /** All. */
    SUMS,
    /** Those of one event type. */
    SUMS_BY_TYPE,
    /** None: every row is one event. */
    EVENTS
  }

  public ScanRequest(
      @Nullable Long advertiser,
      long fromMs,
      long toMs,
      Set<Dimension> dimensions,
      LongUnaryOperator bucketEnd,
      boolean rawOnly) {
    this(
        advertiser,
        fromMs,
        toMs,
        dimensions,
        bucketEnd,
        rawOnly ? Detail.EVENTS : Detail.SUMS,
        RowCondition.matchAll(),
        Set.of());
  }

  public ScanRequest withRange(long newFromMs, long newToMs) {
    return new ScanRequest(
        advertiser, newFromMs, newToMs, dimensions, bucketEnd, detail, condition, nonZeroMeasures);
  }

  /** Returns the declared dimensions that the request groups by or tests. */
  public List<Dimension> listDeclaredDimensions() {
    return Stream.concat(dimensions.stream(), condition.getDimensions().stream())
        .filter(Dimension::isDeclared)
        .distinct()
        .toList();
  }

  public boolean readsDeclaredDimensions() {
    return !listDeclaredDimensions().isEmpty();
  }
}
