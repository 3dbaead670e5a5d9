package com.caravel.adrollup.testing.simulation.client;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Amount;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportOptions;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryBuilder;
import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.check.AnswerChecker;
import com.caravel.adrollup.testing.simulation.check.History;
import com.caravel.adrollup.testing.simulation.cluster.CentralProcess;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import com.caravel.adrollup.transport.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Sends random reports to central nodes and checks every answer and refusal. */
public final class QueryClient {
  private static final long MARGIN_MS = Duration.ofDays(3).toMillis();
  private static final List<List<GroupKey>> GROUPINGS =
      List.of(
          List.of(),
          List.of(TimeGrain.HOUR),
          List.of(TimeGrain.DAY, new DimensionKey(Dimension.CAMPAIGN)),
          List.of(new DimensionKey(Dimension.COUNTRY)),
          List.of(new DimensionKey(Dimension.PLACEMENT)));

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final AnswerChecker checker;
  private final History history;
  private boolean countsAllTypes;
  private long answerCount;
  private long partialAnswerCount;
  private long rollupAnswerCount;
  private long servingAnswerCount;

  public QueryClient(SimulatedCluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
    simulation = cluster.getSimulation();
    checker = new AnswerChecker(history);
  }

  /** Prepares for a declaration of types, whose events the default metrics do not count. */
  public void countAllTypes() {
    countsAllTypes = true;
  }

  public CompletableFuture<Report> sendRandomQuery(SimulatedNode node) {
    RandomGenerator random = simulation.getRandom();
    ReportQueryBuilder builder =
        createFullRangeBuilder()
            .groupBy(cluster.pickRandom(GROUPINGS))
            .rawOnly(random.nextInt(4) == 0)
            .options(
                new ReportOptions(CompletenessRequirement.NONE, random.nextBoolean(), null, false));
    if (random.nextBoolean()) {
      builder.advertiser(random.nextLong(EventSource.ADVERTISER_COUNT));
    }
    if (random.nextInt(4) == 0) {
      long toMs = simulation.getTimeMs() - random.nextInt(5_000);
      builder.range(toMs - random.nextLong(1, EventSource.MAX_LATENESS_MS), toMs);
    }
    return sendQuery(node, builder.build());
  }

  /** Asks for whole days of one advertiser. */
  public CompletableFuture<Report> sendAdvertiserQuery(SimulatedNode node) {
    RandomGenerator random = simulation.getRandom();
    long fromMs = Simulation.START_TIME_MS - Duration.ofDays(random.nextInt(4) % 3).toMillis();
    ReportQueryBuilder builder =
        ReportQuery.builder(fromMs, simulation.getTimeMs() + MARGIN_MS)
            .advertiser(random.nextLong(EventSource.ADVERTISER_COUNT))
            .groupBy(cluster.pickRandom(GROUPINGS));
    if (random.nextInt(4) == 0) {
      builder.filter(
          new Filter.TextIn(Dimension.COUNTRY, List.of(cluster.pickRandom(EventSource.COUNTRIES))));
    }
    return sendQuery(node, builder.build());
  }

  /** Asks for one row per event. */
  public CompletableFuture<Report> sendQueryForAllEvents(SimulatedNode node) {
    return sendQuery(node, createFullRangeBuilder().groupBy(GROUPINGS.getLast()).build());
  }

  public long getAnswerCount() {
    return answerCount;
  }

  public long getPartialAnswerCount() {
    return partialAnswerCount;
  }

  public long getRollupAnswerCount() {
    return rollupAnswerCount;
  }

  /** Returns the number of answers that read serving tables. */
  public long getServingAnswerCount() {
    return servingAnswerCount;
  }

  private ReportQueryBuilder createFullRangeBuilder() {
    return ReportQuery.builder(
        Simulation.START_TIME_MS - MARGIN_MS, simulation.getTimeMs() + MARGIN_MS);
  }

  /** Sends query, and again from the raw floor if it needs rows that have expired. */
  public CompletableFuture<Report> sendQuery(SimulatedNode node, ReportQuery query) {
    return sendOnce(node, query)
        .exceptionallyCompose(
            failure ->
                isExpired(query, failure)
                    ? sendOnce(
                        node,
                        query.toBuilder().range(history.getRawFloorMs(), query.toMs()).build())
                    : CompletableFuture.failedFuture(failure));
  }

  private boolean isExpired(ReportQuery query, Throwable failure) {
    return query.fromMs() < history.getRawFloorMs()
        && Futures.unwrap(failure) instanceof ServiceException error
        && error.getCode().equals("data_expired");
  }

  private CompletableFuture<Report> sendOnce(SimulatedNode node, ReportQuery query) {
    CentralProcess central = node.getCentral();
    if (central == null) {
      return CompletableFuture.failedFuture(new IOException("Connection refused"));
    }
    long sentAtMs = simulation.getTimeMs();
    CompletableFuture<Report> checked = new CompletableFuture<>();
    // The checks run in a task of their own, so that no future captures a violation.
    var _ =
        central
            .getQueryService()
            .execute(countsAllTypes ? addDeclaredFields(query) : query)
            .whenComplete(
                (report, failure) ->
                    simulation
                        .getScheduler()
                        .schedule(
                            0,
                            () -> {
                              if (failure == null) {
                                checkAnswer(node, report, sentAtMs);
                                checked.complete(report);
                              } else {
                                if (!isExpired(query, failure)) {
                                  IngestClient.checkRefusal(Futures.unwrap(failure));
                                }
                                checked.completeExceptionally(failure);
                              }
                            }));
    return checked;
  }

  /** Returns query with the count of all events, and sometimes a declared amount or dimension. */
  private ReportQuery addDeclaredFields(ReportQuery query) {
    Schema schema = history.getSchema();
    List<GroupKey> keys = new ArrayList<>(query.groupBy());
    Dimension dimension = cluster.pickRandom(schema.listDimensions());
    // A long-term rollup has no declared dimension.
    if (dimension.isDeclared() && query.fromMs() >= history.getRawFloorMs()) {
      keys.add(new DimensionKey(dimension));
    }
    Amount amount = cluster.pickRandom(schema.listAmounts());
    return query.toBuilder()
        .schema(schema)
        .groupBy(keys)
        .metrics(
            List.of(
                Metric.EVENTS,
                amount.measure().isDeclared() ? Metric.ofAmount(amount) : Metric.COST_MICROS))
        .build();
  }

  private void checkAnswer(SimulatedNode node, Report report, long sentAtMs) {
    checker.checkRows(report);
    if (!node.hasHadClockError()) {
      checker.checkStatus(
          report, sentAtMs - cluster.getTopology().settings().getMillis(CommonSettings.MAX_LAG));
    }
    answerCount++;
    partialAnswerCount += report.completeness().status() == Completeness.Status.PARTIAL ? 1 : 0;
    rollupAnswerCount += report.stats().rollupRowsScanned() > 0 ? 1 : 0;
    servingAnswerCount += report.stats().servingRowsScanned() > 0 ? 1 : 0;
  }
}
