package com.caravel.adrollup.store;

import com.caravel.adrollup.model.topology.HashRange;
import org.jspecify.annotations.Nullable;

/**
 * Selects the rows with an event time in [fromMs, toMs) and an identity hash in hashRange.
 *
 * @param advertiser null selects all advertisers
 */
public record ExportRequest(
    long fromMs, long toMs, @Nullable Long advertiser, HashRange hashRange) {
  public static final ExportRequest ALL = ofTimeRange(Long.MIN_VALUE, Long.MAX_VALUE);

  public static ExportRequest ofTimeRange(long fromMs, long toMs) {
    return new ExportRequest(fromMs, toMs, null, HashRange.FULL);
  }
}
