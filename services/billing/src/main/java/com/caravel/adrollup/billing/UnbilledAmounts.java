package com.caravel.adrollup.billing;

import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.metadata.catalog.AdvertiserEntry;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Finds the stored amounts that no statement bills yet. Thread-safe; methods block. */
public record UnbilledAmounts(
    NodeEnvironment environment,
    QueryService queries,
    StatementStore store,
    AdvertiserCatalog catalog) {
  /** What has changed since a statement, in its period and the earlier ones of its chain. */
  public record Adjustments(List<StatementRow> rows, Completeness completeness) {}

  /**
   * What the deletion of some events would keep from being billed.
   *
   * @param rows the adjustments of all chains, and the sums after the last statement
   * @param affectedUntil the latest end of a billed period that could no longer be recounted
   */
  public record Exposure(List<StatementRow> rows, @Nullable Timestamp affectedUntil) {}

  /** Returns the present totals of the chain that ends with id, minus everything that it bills. */
  public Adjustments computeAdjustments(String id, CompletenessRequirement requirement)
      throws IOException, InterruptedException {
    StatementChain chain = store.readIndex().readChain(id);
    PeriodQueries totals = createQueries(requirement);
    Map<Long, String> currencies = readCurrencies();
    List<StatementRow> rows =
        ChainBalance.compute(chain, environment.settings(), totals)
            .listAdjustments(currencies, getPurgedAdvertisers());
    long retainedTimeMs =
        Math.max(
            chain.statements().getLast().period().to().epochMs(),
            environment.settings().get(RetentionSettings.ROLLUP_FLOOR));
    return new Adjustments(rows, totals.fetchCompleteness(retainedTimeMs));
  }

  /**
   * Assesses the deletion of the events before beforeMs. Events of an advertiser that no statement
   * covers, and those before the first statement, are not billed here and so do not count.
   *
   * @param advertiser null for all advertisers
   */
  public Exposure assessDeletion(
      @Nullable Long advertiser, long beforeMs, CompletenessRequirement requirement)
      throws IOException, InterruptedException {
    StatementIndex index = store.readIndex();
    Settings settings = environment.settings();
    Map<Long, String> currencies = readCurrencies();
    PeriodQueries periodQueries = createQueries(requirement);
    UnaryOperator<BilledPeriod> selectAffected =
        period -> advertiser == null ? period : period.selectAdvertiser(advertiser);
    TotalsSource totals = period -> periodQueries.queryTotals(selectAffected.apply(period));

    List<StatementRow> rows = new ArrayList<>();
    List<TimeRange> affectedRanges = new ArrayList<>();
    Map<Optional<Long>, List<BilledPeriod>> periodsByAdvertiser = new HashMap<>();
    for (StatementSummary last : index.listChainEnds()) {
      if (advertiser != null && !last.period().coversAdvertiser(advertiser)) {
        continue;
      }
      StatementChain chain = index.readChain(last.id());
      BilledPeriod lastPeriod = chain.listPeriods().getLast();
      List<BilledPeriod> laterPeriods =
          periodsByAdvertiser.computeIfAbsent(
              Optional.ofNullable(last.period().advertiser()), _ -> new ArrayList<>());
      if (laterPeriods.isEmpty()) {
        BilledPeriod remainder =
            lastPeriod
                .mapRanges(range -> new TimeRange(range.toMs(), beforeMs))
                .excludeTimesBefore(settings.get(RetentionSettings.ROLLUP_FLOOR));
        for (StatementRow row : totals.queryTotals(remainder)) {
          rows.add(
              row.withLabels(
                  currencies.get(row.advertiser()),
                  new Timestamp(remainder.getRange(row.advertiser()).fromMs())));
        }
      } else if (laterPeriods.stream().anyMatch(lastPeriod::overlaps)) {
        // An unused alternative, which format version 1 allowed.
        continue;
      }
      laterPeriods.addAll(chain.listPeriods());
      rows.addAll(
          ChainBalance.compute(chain, settings, totals).listAdjustments(currencies, Set.of()));
      chain
          .listRetainedPeriods(settings)
          .forEach(period -> affectedRanges.addAll(selectAffected.apply(period).listRanges()));
    }
    Set<Long> purged = getPurgedAdvertisers();
    return new Exposure(
        rows.stream()
            .filter(
                row ->
                    (advertiser == null || advertiser == row.advertiser())
                        && !purged.contains(row.advertiser())
                        && Objects.requireNonNull(row.periodFrom()).epochMs() < beforeMs)
            .toList(),
        affectedRanges.stream()
            .filter(range -> range.fromMs() < beforeMs)
            .map(TimeRange::toMs)
            .max(Long::compare)
            .map(Timestamp::new)
            .orElse(null));
  }

  private PeriodQueries createQueries(CompletenessRequirement requirement) {
    return new PeriodQueries(query -> Futures.await(queries.execute(query)), requirement);
  }

  /** Called after the queries, it includes every purge that an answering replica had applied. */
  private Set<Long> getPurgedAdvertisers() {
    return environment.settings().get(RetentionSettings.PURGED_ADVERTISERS);
  }

  private Map<Long, String> readCurrencies() throws IOException, InterruptedException {
    Map<Long, String> currencies = new HashMap<>();
    for (AdvertiserEntry entry : catalog.listAllEntries()) {
      if (entry.currency() != null) {
        currencies.put(Long.parseLong(entry.id()), entry.currency());
      }
    }
    return currencies;
  }
}
