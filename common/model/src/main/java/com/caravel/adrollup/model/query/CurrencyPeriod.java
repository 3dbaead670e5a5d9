package com.caravel.adrollup.model.query;

import java.util.List;

/**
 * The event times [fromMs, toMs) in which an advertiser's amounts have one currency.
 *
 * @param currency empty if it is unknown
 * @param excluded whether the query's filters reject the events of this currency
 */
public record CurrencyPeriod(long fromMs, long toMs, String currency, boolean excluded) {
  /** Returns the first of the ascending {@code periods} that ends after timeMs, or the last one. */
  public static CurrencyPeriod findPeriod(List<CurrencyPeriod> periods, long timeMs) {
    for (CurrencyPeriod period : periods) {
      if (timeMs < period.toMs) {
        return period;
      }
    }
    return periods.getLast();
  }

  public boolean overlapsRange(TimeRange range) {
    return fromMs < range.toMs() && toMs > range.fromMs();
  }

  /** Returns the part of an overlapping {@code range} that is in this period. */
  public TimeRange clipRange(TimeRange range) {
    return new TimeRange(Math.max(fromMs, range.fromMs()), Math.min(toMs, range.toMs()));
  }

  CurrencyPeriod markExcluded() {
    return new CurrencyPeriod(fromMs, toMs, currency, true);
  }
}
