package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.ReportOptions;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryBuilder;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.reconcile.ParallelCalls;
import com.caravel.adrollup.reconcile.ReconciledView;
import com.caravel.adrollup.transport.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Reads periods with one query for each distinct range. Not thread-safe; methods block. */
final class PeriodQueries implements TotalsSource {
  private static final int MAX_FILTER_VALUE_COUNT = 5_000;

  /** A query of a short period mostly waits for round trips, and a chain can have hundreds. */
  private static final int MAX_CONCURRENT_QUERIES = 8;

  interface QueryExecutor<T> {
    T executeQuery(ReportQuery query) throws InterruptedException;
  }

  private final Threads threads;
  private final QueryExecutor<Report> executor;
  private final SavedTotalsReader savedTotals;
  private final CompletenessRequirement requirement;
  private final CompletenessRequirement savedTotalsRequirement;
  private final List<Completeness> answerCompleteness =
      Collections.synchronizedList(new ArrayList<>());

  PeriodQueries(
      Threads threads,
      QueryExecutor<Report> executor,
      SavedTotalsReader savedTotals,
      CompletenessRequirement requirement) {
    this.threads = threads;
    this.executor = executor;
    this.savedTotals = savedTotals;
    this.requirement = requirement;
    savedTotalsRequirement = requirement;
  }

  /** Reads view, which applies its own requirement to the queries that it executes. */
  PeriodQueries(Threads threads, ReconciledView view, SavedTotalsReader savedTotals) {
    this.threads = threads;
    this.savedTotals = savedTotals;
    executor = view::executeQuery;
    requirement = CompletenessRequirement.NONE;
    savedTotalsRequirement = view.getRequirement();
  }

  @Override
  public List<StatementRow> querySavedTotals(SavedTotals.Selection selection)
      throws InterruptedException {
    return savedTotals.queryTotals(selection, savedTotalsRequirement);
  }

  @Override
  public List<List<StatementRow>> queryAllTotals(List<BilledPeriod> periods)
      throws InterruptedException {
    return ParallelCalls.callAll(threads, MAX_CONCURRENT_QUERIES, periods, this::queryTotals);
  }

  @Override
  public List<StatementRow> queryTotals(BilledPeriod period) throws InterruptedException {
    List<StatementRow> rows = new ArrayList<>();
    for (TimeRange range : period.listRanges()) {
      Report report =
          executor.executeQuery(
              selectEvents(period, range)
                  .groupBy(
                      List.of(
                          new DimensionKey(Dimension.ADVERTISER),
                          new DimensionKey(Dimension.CAMPAIGN)))
                  .build());
      answerCompleteness.add(report.completeness());
      report.rows().stream()
          .map(StatementRow::of)
          .filter(row -> period.getRange(row.advertiser()).equals(range))
          .forEach(rows::add);
    }
    rows.sort(StatementRow.KEY_ORDER);
    return rows;
  }

  /** Returns the conflicts of period in advertiser order. counter counts them by advertiser. */
  List<StatementNotes.ConflictCount> countConflicts(
      BilledPeriod period, QueryExecutor<Map<Long, Long>> counter) throws InterruptedException {
    SortedMap<Long, StatementNotes.ConflictCount> counts = new TreeMap<>();
    for (TimeRange range : period.listRanges()) {
      counter
          .executeQuery(selectEvents(period, range).build())
          .forEach(
              (advertiser, count) -> {
                if (period.getRange(advertiser).equals(range)) {
                  counts.put(advertiser, new StatementNotes.ConflictCount(advertiser, count));
                }
              });
    }
    return List.copyOf(counts.values());
  }

  /**
   * Returns the completeness of the least complete answer so far.
   *
   * @param retainedTimeMs an event time that has not expired, which is queried if nothing else was
   */
  Completeness fetchCompleteness(long retainedTimeMs) throws InterruptedException {
    if (answerCompleteness.isEmpty()) {
      long dayMs = Duration.ofDays(1).toMillis();
      long fromMs = Math.floorDiv(retainedTimeMs, dayMs) * dayMs;
      queryTotals(new BilledPeriod(0L, new TimeRange(fromMs, fromMs + dayMs), new TreeMap<>()));
    }
    return Collections.min(
        answerCompleteness,
        Comparator.comparing(Completeness::status)
            .reversed()
            .thenComparing(
                Completeness::watermark,
                Comparator.nullsFirst(Comparator.comparingLong(Timestamp::epochMs))));
  }

  /** The filter only saves work: callers drop the advertisers that have another range. */
  private ReportQueryBuilder selectEvents(BilledPeriod period, TimeRange range) {
    ReportQueryBuilder builder =
        ReportQuery.builder(range.fromMs(), range.toMs())
            .advertiser(period.advertiser())
            .options(new ReportOptions(requirement, false, null, false));
    boolean isDefault = range.equals(period.defaultRange());
    List<Long> advertisers =
        period.rangesByAdvertiser().keySet().stream()
            .filter(id -> period.getRange(id).equals(range) != isDefault)
            .toList();
    if (advertisers.isEmpty() || advertisers.size() > MAX_FILTER_VALUE_COUNT) {
      return builder;
    }
    Filter filter = new Filter.IdIn(Dimension.ADVERTISER, advertisers);
    return builder.filter(Filter.matchAll().and(isDefault ? new Filter.Not(filter) : filter));
  }
}
