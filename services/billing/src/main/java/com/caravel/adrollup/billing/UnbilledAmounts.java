package com.caravel.adrollup.billing;

import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
   * @param rows the adjustments of all chains, and the sums between and after them
   * @param affectedUntil the latest end of a billed period that could no longer be recounted
   */
  public record Exposure(
      List<StatementRow> rows, @Nullable Timestamp affectedUntil, List<Obstacle> obstacles) {}

  /**
   * A reason to refuse a deletion that has no amount yet.
   *
   * @param from no floor after this time avoids the obstacle
   * @param detail ends with the remedy, without a period
   */
  public record Obstacle(Timestamp from, String detail) {}

  /** Returns the present totals of the chain that ends with id, minus everything that it bills. */
  public Adjustments computeAdjustments(String id, CompletenessRequirement requirement)
      throws IOException, InterruptedException {
    StatementChain chain = store.readIndex().readChain(id);
    PeriodQueries totals = createQueries(requirement);
    BilledPeriod end =
        chain.listPeriods().getLast().mapRanges(range -> new TimeRange(range.toMs(), range.toMs()));
    Map<Long, String> currencies = CatalogTerms.read(catalog).findCurrencies(end);
    List<StatementRow> rows =
        ChainBalance.compute(chain, end, null, RetentionFloors.of(environment.settings()), totals)
            .listAdjustments(currencies, getPurgedAdvertisers());
    long retainedTimeMs =
        Math.max(
            chain.statements().getLast().period().to().epochMs(),
            environment.settings().get(RetentionSettings.ROLLUP_FLOOR));
    return new Adjustments(rows, totals.fetchCompleteness(retainedTimeMs));
  }

  /**
   * Assesses the deletion of the events before floors.
   *
   * @param advertiser null for all advertisers
   */
  public Exposure assessDeletion(
      @Nullable Long advertiser, RetentionFloors floors, CompletenessRequirement requirement)
      throws IOException, InterruptedException {
    StatementIndex index = store.readIndex();

    return new DeletionAssessment(advertiser, floors, environment::settings)
        .computeExposure(index, createQueries(requirement), CatalogTerms.read(catalog));
  }

  private PeriodQueries createQueries(CompletenessRequirement requirement) {
    return new PeriodQueries(
        environment.threads(),
        query -> Futures.await(queries.executeOnShards(query)),
        new SavedTotalsReader(queries),
        requirement);
  }

  /** Called after the queries, it includes every purge that an answering replica had applied. */
  private Set<Long> getPurgedAdvertisers() {
    return environment.settings().get(RetentionSettings.PURGED_ADVERTISERS);
  }
}
