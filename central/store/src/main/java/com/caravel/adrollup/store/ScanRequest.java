package com.caravel.adrollup.store;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.Filter;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The events that a query reads, and the detail that it needs of them.
 *
 * @param advertiser null selects all advertisers
 * @param fromMs inclusive event time
 * @param toMs exclusive event time
 * @param dimensions every dimension that the query groups or filters by
 * @param bucketEnd maps a time in [fromMs, toMs) to the exclusive end of its time bucket. No
 *     selected rollup cell crosses such an end
 * @param rawOnly whether rollups must not be used
 * @param filter what the caller will apply to the rows. Scans may omit rows that do not match it
 */
public record ScanRequest(
    @Nullable Long advertiser,
    long fromMs,
    long toMs,
    Set<Dimension> dimensions,
    LongUnaryOperator bucketEnd,
    boolean rawOnly,
    Filter filter) {
  /** The bucketEnd of a query that does not group by time. */
  public static final LongUnaryOperator SINGLE_BUCKET = _ -> Long.MAX_VALUE;

  public ScanRequest(
      @Nullable Long advertiser,
      long fromMs,
      long toMs,
      Set<Dimension> dimensions,
      LongUnaryOperator bucketEnd,
      boolean rawOnly) {
    this(advertiser, fromMs, toMs, dimensions, bucketEnd, rawOnly, Filter.matchAll());
  }
}
