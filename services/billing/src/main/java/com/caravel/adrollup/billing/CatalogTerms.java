package com.caravel.adrollup.billing;

import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.metadata.catalog.AdvertiserEntry;
import com.caravel.adrollup.metadata.catalog.FormerCurrencies;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.result.Timestamp;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** What the catalog says about the zones and currencies of unbilled times. */
record CatalogTerms(List<AdvertiserEntry> entries, Map<Long, FormerCurrencies> formerByAdvertiser) {
  private static final int MAX_NAMED_ADVERTISER_COUNT = 100;

  /** Reflects every completed upload. Blocks. */
  static CatalogTerms read(AdvertiserCatalog catalog) throws IOException, InterruptedException {
    AdvertiserCatalog.Listing listing = catalog.openCommittedListing();
    return new CatalogTerms(listing.getEntries(), listing.readFormerCurrencies());
  }

  /** Returns the currency of each advertiser that has one throughout its range in period. */
  Map<Long, String> findCurrencies(BilledPeriod period) {
    Map<Long, String> currencies = new HashMap<>();
    for (AdvertiserEntry entry : entries) {
      long advertiser = Long.parseLong(entry.id());
      TimeRange range = period.getRange(advertiser);
      FormerCurrencies former = getFormerCurrencies(advertiser);
      String currency = former.findCurrency(range.fromMs(), entry.currency());
      if (currency != null && former.findChangeMs(range, entry.currency()).isEmpty()) {
        currencies.put(advertiser, currency);
      }
    }
    return currencies;
  }

  /**
   * Returns terms, whose bounds have the entries' currencies, with the currencies of their times.
   *
   * @throws ServiceException {@code currency_changed} if one changes within its bounds
   */
  PeriodTerms applyFormerCurrencies(PeriodTerms terms) {
    return PeriodTerms.of(
        terms.period(),
        terms.boundsByAdvertiser().values().stream().map(this::applyFormerCurrency).toList());
  }

  /** Returns whether request may bill only advertisers that have an entry. */
  boolean requiresEntries(StatementRequest request, Settings settings) {
    return !request.hasTimeZone()
        && !(entries.isEmpty() && settings.get(BillingSettings.BILL_WITHOUT_CATALOG));
  }

  /**
   * Throws {@code catalog_entry_missing} if statement would bill an advertiser in a guessed zone.
   *
   * @param earlyAdvertisers those with events that only an eastern zone puts in the period
   */
  void checkListed(Statement statement, Set<Long> earlyAdvertisers) {
    SortedSet<Long> unlisted = new TreeSet<>(earlyAdvertisers);
    statement.rows().forEach(row -> unlisted.add(row.advertiser()));
    statement.adjustments().forEach(row -> unlisted.add(row.advertiser()));
    entries.forEach(entry -> unlisted.remove(Long.parseLong(entry.id())));
    if (!unlisted.isEmpty()) {
      throw new ServiceException(
          ErrorCategory.CONFLICT,
          "catalog_entry_missing",
          "The period has, or may have, amounts of %d advertiser(s) without a catalog entry, whose time zone is unknown: %s%s. Upload their entries, or set time_zone (--time-zone) to bill all advertisers in one zone."
              .formatted(
                  unlisted.size(),
                  unlisted.stream()
                      .limit(MAX_NAMED_ADVERTISER_COUNT)
                      .map(String::valueOf)
                      .collect(Collectors.joining(", ")),
                  unlisted.size() > MAX_NAMED_ADVERTISER_COUNT ? " and more" : ""));
    }
  }

  private AdvertiserBounds applyFormerCurrency(AdvertiserBounds bounds) {
    FormerCurrencies former = getFormerCurrencies(bounds.advertiser());
    TimeRange range = new TimeRange(bounds.from().epochMs(), bounds.to().epochMs());
    String currency = former.findCurrency(range.fromMs(), bounds.currency());
    OptionalLong changeMs = former.findChangeMs(range, bounds.currency());
    if (changeMs.isPresent()) {
      throw new ServiceException(
          ErrorCategory.CONFLICT,
          "currency_changed",
          "advertiser=%d changes from currency=%s to currency=%s at %s, inside its period from=%s to=%s. End this statement at that time, and bill the rest with its successor."
              .formatted(
                  bounds.advertiser(),
                  currency,
                  former.findCurrency(changeMs.getAsLong(), bounds.currency()),
                  new Timestamp(changeMs.getAsLong()),
                  bounds.from(),
                  bounds.to()));
    }
    return new AdvertiserBounds(
        bounds.advertiser(), bounds.from(), bounds.to(), bounds.timeZone(), currency);
  }

  private FormerCurrencies getFormerCurrencies(long advertiser) {
    return formerByAdvertiser.getOrDefault(advertiser, FormerCurrencies.NONE);
  }
}
