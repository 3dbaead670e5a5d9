package com.caravel.adrollup.billing;

import com.caravel.adrollup.metadata.catalog.AdvertiserEntry;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.query.result.Timestamp;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A valid request for a statement. Its dates become instants only together with the catalog. */
public final class StatementRequest {
  private static final List<String> OWN_FIELDS =
      List.of(
          "previous",
          "replaces",
          "accept_repeats",
          "accept_unaudited",
          "accept_expired",
          "change_currency");

  /** UTC+14: the names of this area have the opposite sign. */
  private static final String EASTERNMOST_ZONE = "Etc/GMT-14";

  private final RequestValue body;
  private final ReportQuery selection;
  private final @Nullable String previous;
  private final @Nullable String replaces;

  /** Whether to equals from, so that the statement has only adjustments. */
  private final boolean isEmpty;

  private final boolean acceptRepeats;
  private final boolean acceptUnaudited;
  private final boolean acceptExpired;

  /** Whether a replacement takes the catalog's currencies; null if the request does not say. */
  private final @Nullable Boolean changeCurrency;

  public StatementRequest(RequestValue body) {
    body.checkFields(
        Stream.concat(Stream.of("from", "to", "time_zone", "advertiser"), OWN_FIELDS.stream())
            .toList());
    previous = readText(body, "previous");
    replaces = readText(body, "replaces");
    isEmpty =
        (previous != null || replaces != null)
            && body.getField("to").node().equals(body.getField("from").node());
    // The parser refuses an empty range.
    this.body =
        isEmpty
            ? new RequestValue(
                body.path(),
                body.node().<ObjectNode>deepCopy().put("to", RetentionFloors.END_OF_TIME_MS))
            : body;
    selection = ReportQueryParser.parseSelection(this.body, OWN_FIELDS);
    acceptRepeats = body.getField("accept_repeats").asFlag();
    acceptUnaudited = body.getField("accept_unaudited").asFlag();
    acceptExpired = body.getField("accept_expired").asFlag();
    RequestValue changeCurrencyField = body.getField("change_currency");
    changeCurrency = changeCurrencyField.isPresent() ? changeCurrencyField.asFlag() : null;
  }

  @Nullable Long getAdvertiser() {
    return selection.advertiser();
  }

  @Nullable String getPrevious() {
    return previous;
  }

  @Nullable String getReplaces() {
    return replaces;
  }

  boolean hasTimeZone() {
    return readText(body, "time_zone") != null;
  }

  boolean acceptsRepeats() {
    return acceptRepeats;
  }

  boolean acceptsUnaudited() {
    return acceptUnaudited;
  }

  /**
   * Computes each advertiser's bounds. They start at the stored end of chain, unless it is empty.
   */
  PeriodTerms resolveTerms(List<AdvertiserEntry> catalog, StatementChain chain) {
    Long advertiser = getAdvertiser();
    Map<Long, AdvertiserEntry> entries = new HashMap<>();
    for (AdvertiserEntry entry : catalog) {
      long id = Long.parseLong(entry.id());
      if (advertiser == null || advertiser == id) {
        entries.put(id, entry);
      }
    }
    String defaultZone = selectZone(advertiser == null ? null : entries.get(advertiser));
    TimeRange defaultRange = resolveRange(defaultZone);
    SortedSet<Long> advertisers = new TreeSet<>(entries.keySet());
    PeriodTerms earlier = chain.findLastTerms();
    if (earlier != null) {
      checkFollows(earlier.period(), defaultRange);
      advertisers.addAll(earlier.boundsByAdvertiser().keySet());
    }
    Map<String, TimeRange> rangesByZone = new HashMap<>();
    List<AdvertiserBounds> bounds = new ArrayList<>();
    for (long id : advertisers) {
      AdvertiserEntry entry = entries.get(id);
      String zone = selectZone(entry);
      TimeRange range = rangesByZone.computeIfAbsent(zone, this::resolveRange);
      long fromMs = earlier == null ? range.fromMs() : earlier.getBounds(id).to().epochMs();
      // After a change of zone, a short period can end before the stored end of its predecessor.
      long toMs = isEmpty ? fromMs : Math.max(fromMs, range.toMs());
      bounds.add(
          new AdvertiserBounds(
              id,
              new Timestamp(fromMs),
              new Timestamp(toMs),
              zone,
              entry == null ? null : entry.currency()));
    }
    Timestamp from = earlier == null ? new Timestamp(defaultRange.fromMs()) : earlier.period().to();
    Timestamp to = isEmpty ? from : new Timestamp(Math.max(from.epochMs(), defaultRange.toMs()));
    return PeriodTerms.of(
        new StatementPeriod(from, to, defaultZone, advertiser, chain.lastId(), replaces), bounds);
  }

  /**
   * Returns terms, whose ranges are final, with the currencies in which they are billed. May block.
   *
   * @throws ServiceException {@code currency_changed} if that would relabel an amount unasked
   */
  PeriodTerms selectCurrencies(PeriodTerms terms, CatalogTerms catalog, StatementIndex index)
      throws IOException, InterruptedException {
    PeriodTerms catalogTerms = catalog.applyFormerCurrencies(terms);
    PeriodTerms selected = applyChangeCurrency(catalogTerms, index);
    checkCurrencyBounds(selected, catalogTerms, index);
    return selected;
  }

  /**
   * Returns terms with the currencies that change_currency selects for a replacement. May block.
   *
   * @throws ServiceException {@code currency_changed} if that field is absent and a currency
   *     differs
   */
  private PeriodTerms applyChangeCurrency(PeriodTerms terms, StatementIndex index)
      throws IOException, InterruptedException {
    if (replaces == null) {
      return terms;
    }
    Map<Long, String> billedCurrencies = index.readTerms(replaces).getCurrencies();
    if (changeCurrency != null) {
      return changeCurrency ? terms : terms.withCurrencies(billedCurrencies);
    }
    if (index.getSummary(replaces).replacedBy() != null) {
      // The request is a repetition or a conflict, so it creates no statement.
      return terms;
    }
    billedCurrencies.forEach(
        (advertiser, billedCurrency) -> {
          String currency = terms.getBounds(advertiser).currency();
          if (!billedCurrency.equals(currency)) {
            throw new ServiceException(
                ErrorCategory.CONFLICT,
                "currency_changed",
                "replaces=%s bills advertiser=%d in currency=%s, but the catalog has currency=%s. Set change_currency=false (--no-change-currency) to keep the billed currencies, or change_currency=true (--change-currency) to relabel the amounts without converting them."
                    .formatted(replaces, advertiser, billedCurrency, currency));
          }
        });
    return terms;
  }

  /**
   * Throws {@code currency_changed} if a replacement with terms keeps a currency other than that of
   * catalogTerms, and its bounds would move event times between the two currencies. May block.
   */
  private void checkCurrencyBounds(
      PeriodTerms terms, PeriodTerms catalogTerms, StatementIndex index)
      throws IOException, InterruptedException {
    if (replaces == null || index.getSummary(replaces).replacedBy() != null) {
      return;
    }
    PeriodTerms replaced = index.readTerms(replaces);
    for (AdvertiserBounds bounds : terms.boundsByAdvertiser().values()) {
      AdvertiserBounds billed = replaced.getBounds(bounds.advertiser());
      String catalogCurrency = catalogTerms.getBounds(bounds.advertiser()).currency();
      boolean areBothEmpty = bounds.from().equals(bounds.to()) && billed.from().equals(billed.to());
      if (!Objects.equals(bounds.currency(), catalogCurrency)
          && !areBothEmpty
          && (!bounds.to().equals(billed.to())
              || bounds.from().epochMs() > billed.from().epochMs())) {
        throw new ServiceException(
            ErrorCategory.CONFLICT,
            "currency_changed",
            "replaces=%s bills advertiser=%d from=%s to=%s in currency=%s, but the catalog has currency=%s, so from=%s to=%s would relabel the amounts in between. Keep the billed bounds, or first upload the advertiser's former catalog entry."
                .formatted(
                    replaces,
                    bounds.advertiser(),
                    billed.from(),
                    billed.to(),
                    billed.currency(),
                    catalogCurrency,
                    bounds.from(),
                    bounds.to()));
      }
    }
  }

  /** Returns from in the easternmost zone. */
  long resolveEarliestStartMs() {
    return resolveRange(EASTERNMOST_ZONE).fromMs();
  }

  /** Returns from in zone, or {@link Long#MIN_VALUE} if no count can start there any more. */
  long resolveCountableStartMs(String zone, Settings settings) {
    long fromMs = resolveRange(zone).fromMs();
    RetentionFloors floors = RetentionFloors.of(settings);
    return floors.isReadable(Math.max(fromMs, floors.rollupFloorMs())) ? fromMs : Long.MIN_VALUE;
  }

  /** With accept_expired, shrinks each range that cannot be counted to whole quarter hours. */
  PeriodTerms skipExpiredTimes(PeriodTerms terms, StatementChain chain, Settings settings) {
    if (!acceptExpired) {
      return terms;
    }
    RetentionFloors floors = RetentionFloors.of(settings);
    // Once a range has a readable end, the chain's earlier periods may give it a start.
    BilledPeriod billed =
        terms
            .toBilledPeriod()
            .mapRanges(
                range -> {
                  TimeRange rounded = floors.roundEndDown(range);
                  return BilledPeriod.isEmpty(rounded)
                      ? new TimeRange(range.toMs(), range.toMs())
                      : rounded;
                });
    return terms.withRanges(
        billed.combineRanges(
            chain.selectUncountable(billed.excludeTimesBefore(floors.rollupFloorMs()), floors),
            (range, uncountable) ->
                range.equals(uncountable) && !BilledPeriod.isEmpty(range)
                    ? floors.roundStartUp(range)
                    : range));
  }

  private String selectZone(@Nullable AdvertiserEntry entry) {
    String catalogZone = entry == null ? null : entry.timeZone();
    return Objects.requireNonNullElse(
        readText(body, "time_zone"), Objects.requireNonNullElse(catalogZone, Zone.UTC.id()));
  }

  private TimeRange resolveRange(String zone) {
    ObjectNode zonedBody = body.node().<ObjectNode>deepCopy().put("time_zone", zone);
    ReportQuery zoned =
        ReportQueryParser.parseSelection(new RequestValue(body.path(), zonedBody), OWN_FIELDS);
    return new TimeRange(zoned.fromMs(), zoned.toMs());
  }

  /** Throws unless from denotes the end of earlier, in the present zone or in that of earlier. */
  private void checkFollows(StatementPeriod earlier, TimeRange range) {
    if (!Objects.equals(getAdvertiser(), earlier.advertiser())) {
      throw ServiceException.invalidRequest(
          "invalid_previous",
          "advertiser=%s differs from advertiser=%s of the previous statement"
              .formatted(getAdvertiser(), earlier.advertiser()));
    }
    long endMs = earlier.to().epochMs();
    if (range.fromMs() != endMs
        && (Zone.listVersions(earlier.timeZone()).isEmpty()
            || resolveRange(earlier.timeZone()).fromMs() != endMs)
        && !startsOnEndDate(earlier)) {
      throw ServiceException.invalidRequest(
          "invalid_previous",
          "from=%s differs from to=%s of the previous statement, which has time_zone=%s"
              .formatted(new Timestamp(range.fromMs()), earlier.to(), earlier.timeZone()));
    }
  }

  /** The zone's rules may have been updated since earlier was created, so every version counts. */
  private boolean startsOnEndDate(StatementPeriod earlier) {
    Instant end = Instant.ofEpochMilli(earlier.to().epochMs());
    String from = body.getField("from").node().asText();
    return Zone.listVersions(earlier.timeZone()).values().stream()
        .map(rules -> end.atOffset(rules.getOffset(end)))
        .anyMatch(
            time ->
                time.toLocalTime().equals(LocalTime.MIDNIGHT)
                    && time.toLocalDate().toString().equals(from));
  }

  private static @Nullable String readText(RequestValue body, String name) {
    return body.getField(name).isPresent() ? body.getField(name).asText() : null;
  }
}
