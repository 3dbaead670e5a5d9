package com.caravel.adrollup.store;

import com.caravel.adrollup.model.topology.HashRange;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects the rows with an event time in [fromMs, toMs) and an identity hash in hashRange.
 *
 * @param advertiser null selects all advertisers that advertiserFilter accepts
 */
public record ExportRequest(
    long fromMs,
    long toMs,
    @Nullable Long advertiser,
    HashRange hashRange,
    LongPredicate advertiserFilter) {
  public static final ExportRequest ALL = ofTimeRange(Long.MIN_VALUE, Long.MAX_VALUE);

  public ExportRequest(long fromMs, long toMs, @Nullable Long advertiser, HashRange hashRange) {
    this(fromMs, toMs, advertiser, hashRange, _ -> true);
  }

  public static ExportRequest ofTimeRange(long fromMs, long toMs) {
    return new ExportRequest(fromMs, toMs, null, HashRange.FULL);
  }
}
