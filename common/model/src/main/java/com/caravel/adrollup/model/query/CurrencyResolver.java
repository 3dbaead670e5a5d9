package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.error.ServiceException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Gives a query the currencies that its advertisers have in its ranges. */
public final class CurrencyResolver {
  private CurrencyResolver() {}

  /** Returns {@code query} with its currencies and currency periods. */
  public static ReportQuery addCurrencies(ReportQuery query, RequestContext context) {
    Map<Long, String> currencies = new HashMap<>(context.currencies().get());
    Map<Long, List<CurrencyPeriod>> periodsByAdvertiser = selectPeriods(query, context);
    periodsByAdvertiser.putAll(query.currencyPeriods());
    periodsByAdvertiser.forEach(
        (advertiser, periods) -> putCurrency(currencies, advertiser, periods));
    periodsByAdvertiser.values().removeIf(periods -> periods.size() == 1);
    return query.toBuilder().currencies(currencies).currencyPeriods(periodsByAdvertiser).build();
  }

  /**
   * Returns {@code query} with {@code filters}. A parsed filter cannot depend on the time, so the
   * periods whose currency it rejects are excluded separately.
   */
  static ReportQuery addFilters(ReportQuery query, RequestValue filters, RequestContext context) {
    Filter filter = FilterParser.parseFilters(filters, context);
    if (!filters.node().findValuesAsText("dimension").contains("currency")) {
      return query.toBuilder().filter(filter).build();
    }
    Map<Long, String> currencies = new HashMap<>(context.currencies().get());
    Map<Long, List<CurrencyPeriod>> periodsByAdvertiser = selectPeriods(query, context);
    periodsByAdvertiser.replaceAll(
        (advertiser, periods) -> excludePeriods(advertiser, periods, filters, context));
    periodsByAdvertiser.forEach(
        (advertiser, periods) -> putCurrency(currencies, advertiser, periods));
    periodsByAdvertiser.values().removeIf(periods -> periods.size() == 1);
    return query.toBuilder()
        .filter(FilterParser.parseFilters(filters, context.withCurrencies(currencies)))
        .currencyPeriods(periodsByAdvertiser)
        .build();
  }

  /** Returns the periods in the ranges of {@code query}, of advertisers whose currency changed. */
  static Map<Long, List<CurrencyPeriod>> selectPeriods(ReportQuery query, RequestContext context) {
    TimeRange range = new TimeRange(query.fromMs(), query.toMs());
    TimeRange otherRange = query.options().comparisonRange();
    List<Long> named = query.getNamedAdvertisers();
    Map<Long, List<CurrencyPeriod>> selected = new HashMap<>();
    context
        .currencyPeriods()
        .get()
        .forEach(
            (advertiser, periods) -> {
              if (named.isEmpty() || named.contains(advertiser)) {
                selected.put(
                    advertiser,
                    periods.stream()
                        .filter(
                            period ->
                                period.overlapsRange(range)
                                    || (otherRange != null && period.overlapsRange(otherRange)))
                        .toList());
              }
            });
    return selected;
  }

  private static List<CurrencyPeriod> excludePeriods(
      long advertiser, List<CurrencyPeriod> periods, RequestValue filters, RequestContext context) {
    List<CurrencyPeriod> markedPeriods = new ArrayList<>();
    Set<List<Filter>> remainingConditions = new HashSet<>();
    for (CurrencyPeriod period : periods) {
      Filter filter =
          FilterParser.parseFilters(
              filters, context.withCurrencies(Map.of(advertiser, period.currency())));
      if (!CurrencyCheck.mayEvaluateFor(advertiser, true, filter)) {
        markedPeriods.add(period.markExcluded());
        continue;
      }
      markedPeriods.add(period);
      remainingConditions.add(
          filter.getConjuncts().stream()
              .filter(conjunct -> CurrencyCheck.mayEvaluateFor(advertiser, false, conjunct))
              .toList());
      if (remainingConditions.size() > 1) {
        throw ServiceException.invalidRequest(
            "mixed_currencies",
            "The currency of advertiser=%d changes at %s, and the filters give its currencies different conditions. Divide the range at that time."
                .formatted(advertiser, Instant.ofEpochMilli(period.fromMs())));
      }
    }
    return markedPeriods;
  }

  /** Gives advertiser the currency of a period that is not excluded, if it has one. */
  private static void putCurrency(
      Map<Long, String> currencies, long advertiser, List<CurrencyPeriod> periods) {
    String currency =
        periods.stream()
            .filter(period -> !period.excluded())
            .findFirst()
            .orElse(periods.getFirst())
            .currency();
    if (currency.isEmpty()) {
      currencies.remove(advertiser);
    } else {
      currencies.put(advertiser, currency);
    }
  }
}
