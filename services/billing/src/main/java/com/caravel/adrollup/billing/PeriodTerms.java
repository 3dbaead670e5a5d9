package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.result.Timestamp;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** A statement's period together with the bounds of individual advertisers. */
record PeriodTerms(StatementPeriod period, SortedMap<Long, AdvertiserBounds> boundsByAdvertiser) {
  static PeriodTerms of(StatementPeriod period, List<AdvertiserBounds> bounds) {
    SortedMap<Long, AdvertiserBounds> boundsByAdvertiser = new TreeMap<>();
    bounds.forEach(entry -> boundsByAdvertiser.put(entry.advertiser(), entry));
    return new PeriodTerms(period, boundsByAdvertiser);
  }

  AdvertiserBounds getBounds(long advertiser) {
    return boundsByAdvertiser.getOrDefault(
        advertiser,
        new AdvertiserBounds(advertiser, period.from(), period.to(), period.timeZone(), null));
  }

  /** Returns the currencies of the advertisers that have one. */
  Map<Long, String> getCurrencies() {
    Map<Long, String> currencies = new HashMap<>();
    boundsByAdvertiser.forEach(
        (advertiser, bounds) -> {
          if (bounds.currency() != null) {
            currencies.put(advertiser, bounds.currency());
          }
        });
    return currencies;
  }

  /** Returns these terms with the ranges of billed. */
  PeriodTerms withRanges(BilledPeriod billed) {
    TimeRange defaultRange = billed.defaultRange();
    SortedMap<Long, AdvertiserBounds> changedBounds = new TreeMap<>();
    billed
        .rangesByAdvertiser()
        .forEach(
            (id, range) -> {
              AdvertiserBounds bounds = getBounds(id);
              if (boundsByAdvertiser.containsKey(id) || !range.equals(defaultRange)) {
                changedBounds.put(
                    id,
                    new AdvertiserBounds(
                        id,
                        new Timestamp(range.fromMs()),
                        new Timestamp(range.toMs()),
                        bounds.timeZone(),
                        bounds.currency()));
              }
            });
    return new PeriodTerms(
        new StatementPeriod(
            new Timestamp(defaultRange.fromMs()),
            new Timestamp(defaultRange.toMs()),
            period.timeZone(),
            period.advertiser(),
            period.previous(),
            period.replaces()),
        changedBounds);
  }

  /** Returns these terms without the reference to a replaced statement. */
  PeriodTerms removeReplaces() {
    return new PeriodTerms(
        new StatementPeriod(
            period.from(),
            period.to(),
            period.timeZone(),
            period.advertiser(),
            period.previous(),
            null),
        boundsByAdvertiser);
  }

  /** Returns these terms with the currency of each advertiser that currencies has. */
  PeriodTerms withCurrencies(Map<Long, String> currencies) {
    SortedMap<Long, AdvertiserBounds> changedBounds = new TreeMap<>(boundsByAdvertiser);
    currencies.forEach(
        (id, currency) -> {
          AdvertiserBounds bounds = getBounds(id);
          changedBounds.put(
              id,
              new AdvertiserBounds(id, bounds.from(), bounds.to(), bounds.timeZone(), currency));
        });
    return new PeriodTerms(period, changedBounds);
  }

  BilledPeriod toBilledPeriod() {
    SortedMap<Long, TimeRange> ranges = new TreeMap<>();
    boundsByAdvertiser.forEach(
        (id, bounds) ->
            ranges.put(id, new TimeRange(bounds.from().epochMs(), bounds.to().epochMs())));
    return new BilledPeriod(
        period.advertiser(), new TimeRange(period.from().epochMs(), period.to().epochMs()), ranges);
  }
}
