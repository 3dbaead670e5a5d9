package com.caravel.adrollup.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.aggregate.Tuning;
import com.caravel.adrollup.engine.gather.ReportGatherer;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.result.TextColumn;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.JobControl;
import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.ComparisonOperator;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.MetricCondition;
import com.caravel.adrollup.model.query.ReportField;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.access.ShardStores;
import com.caravel.adrollup.transport.EventLoop;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares one shard's pruned top-N over cubes with a complete aggregation of raw rows. */
class PruningTest {
  private static final long DAY_MS = 86_400_000;
  private static final long START_MS = 20_000 * DAY_MS;
  private static final Tuning TUNING = new Tuning(1024, 1 << 12, 256, 256, 64, 512, Long.MAX_VALUE);
  private static final List<GroupKey> KEYS =
      Stream.of(
              Dimension.CAMPAIGN,
              Dimension.CREATIVE,
              Dimension.PUBLISHER,
              Dimension.PLACEMENT,
              Dimension.COUNTRY,
              Dimension.DEVICE)
          .<GroupKey>map(DimensionKey::new)
          .toList();
  private static final List<Metric> METRICS =
      List.of(Metric.IMPRESSIONS, Metric.COST_MICROS, Metric.CLICKS, Metric.EVENTS, Metric.CTR);

  private final Simulation simulation =
      new Simulation(
          1,
          Simulation.createTopology(
              List.of("us-east"), 1, Settings.DEFAULTS.with("store_rollup_min_rows", "4")));
  private final EventLoop loop = simulation.getMachine("us-east-1").start().loop();
  private final ShardEngine pruningEngine =
      new ShardEngine(loop, new Resources(1 << 26, TUNING), new ReportGatherer(loop));
  private final ShardEngine plainEngine = new ShardEngine(loop, 1 << 26);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prunedResultsEqualCompleteOnes(boolean hasRefunds) {
    SplittableRandom random = new SplittableRandom(hasRefunds ? 1 : 2);
    int[] shortcutCounts = new int[2];
    int failedProofCount = 0;
    try (StoreSnapshot snapshot = loadStore(random, hasRefunds)) {
      for (int index = 0; index < Integer.getInteger("engine.queryCount", 100); index++) {
        ReportQuery query = createQuery(random);
        try (ShardPlan plan = simulation.await(pruningEngine.planQuery(query, snapshot));
            ShardPlan rawPlan =
                simulation.await(
                    plainEngine.planQuery(query.toBuilder().rawOnly(true).build(), snapshot))) {
          PartialResult pruned = executePlan(pruningEngine, plan, query);
          assertThat(listCells(query, pruned))
              .as("%s", query)
              .isEqualTo(listCells(query, executePlan(plainEngine, rawPlan, query)));
          long savedRowCount =
              plan.getStats().getTotalRowCount() - pruned.getStats().getTotalRowCount();
          SortKey first = query.getTotalOrder().getFirst();
          shortcutCounts[first.field() instanceof Metric && first.descending() ? 1 : 0] +=
              savedRowCount != 0 ? 1 : 0;
          failedProofCount += savedRowCount < 0 ? 1 : 0;
        }
      }
      checkLookups(snapshot, random);
      checkCompactedRuns(snapshot);
      checkPackedImpressions(snapshot);
    }
    assertThat(shortcutCounts)
        .as("queries that tried a key cutoff, and sum bounds")
        .doesNotContain(0);
    assertThat(failedProofCount).isPositive();
    assertThat(pruningEngine.getReservedBytes()).isZero();
  }

  /** Only {@link #pruningEngine} locates a lookup's groups in tables of this size. */
  private void checkLookups(StoreSnapshot snapshot, SplittableRandom random) {
    long savedRowCount = 0;
    for (int index = 0; index < 12; index++) {
      ReportQuery query = createQuery(random).toBuilder().having(List.of()).limit(40).build();
      PartialResult expected =
          executeQuery(
                  plainEngine,
                  query.toBuilder().rawOnly(true).build(),
                  new Subquery(query).selectReport(40),
                  snapshot,
                  Priority.NORMAL)
              .withOmittedGroupCount(0);
      GroupSelection lookup = new Subquery(query).selectLookup(expected);
      PartialResult found = executeQuery(pruningEngine, query, lookup, snapshot, Priority.NORMAL);
      assertThat(
              listCells(
                  query,
                  ResultFinisher.finishReport(
                      query, found.filterRows(ResultMerger.matchGroups(found, expected)))))
          .as("%s", query)
          .isEqualTo(listCells(query, expected));
      savedRowCount +=
          executeQuery(plainEngine, query, lookup, snapshot, Priority.NORMAL)
                  .getStats()
                  .getTotalRowCount()
              - found.getStats().getTotalRowCount();
    }
    assertThat(savedRowCount).isPositive();
  }

  /** The spilled rows exceed the memory of a pass, but their groups do not. */
  private void checkCompactedRuns(StoreSnapshot snapshot) {
    ShardEngine engine =
        new ShardEngine(
            loop,
            new Resources(300_000, new Tuning(64, 1, 32, 64, 64, 512, Long.MAX_VALUE)),
            new ReportGatherer(loop));
    ReportQuery query =
        ReportQuery.builder(START_MS, START_MS + 2 * DAY_MS)
            .advertiser(1L)
            .groupBy(List.of(KEYS.get(1), KEYS.getLast()))
            .metrics(METRICS)
            .rawOnly(true)
            .build();
    GroupSelection report = new Subquery(query).selectReport(1_000);
    AtomicInteger passCount = new AtomicInteger();
    JobControl control =
        new JobControl() {
          @Override
          public Priority getPriority() {
            return Priority.NORMAL;
          }

          @Override
          public CompletableFuture<?> admitWork(long costNanos) {
            return CompletableFuture.completedFuture(passCount.incrementAndGet());
          }

          @Override
          public CompletableFuture<?> admitResult(long costNanos) {
            return CompletableFuture.completedFuture(true);
          }
        };
    assertThat(listCells(query, executeQuery(engine, query, report, snapshot, control)))
        .isEqualTo(
            listCells(query, executeQuery(plainEngine, query, report, snapshot, Priority.NORMAL)));
    assertThat(passCount).hasValue(1);
  }

  /** The costs fill a packed word about ten times, and refunds cannot be packed. */
  private void checkPackedImpressions(StoreSnapshot snapshot) {
    ShardEngine engine =
        new ShardEngine(
            loop,
            new Resources(1 << 26, new Tuning(1 << 17, 64, 32, 64, 64, 512, Long.MAX_VALUE)),
            new ReportGatherer(loop));
    ReportQuery query =
        ReportQuery.builder(START_MS, START_MS + 2 * DAY_MS)
            .advertiser(1L)
            .groupBy(List.of(KEYS.get(1)))
            .metrics(METRICS)
            .filter(new Filter.Contains(Dimension.PLACEMENT, List.of("1")))
            .build();
    GroupSelection report = new Subquery(query).selectReport(1_000);
    assertThat(listCells(query, executeQuery(engine, query, report, snapshot, Priority.NORMAL)))
        .isEqualTo(
            listCells(
                query,
                executeQuery(
                    plainEngine,
                    query.toBuilder().rawOnly(true).build(),
                    report,
                    snapshot,
                    Priority.NORMAL)));
  }

  private PartialResult executeQuery(
      ShardEngine engine,
      ReportQuery query,
      GroupSelection selection,
      StoreSnapshot snapshot,
      JobControl control) {
    try (ShardPlan plan = simulation.await(engine.planQuery(query, snapshot))) {
      return simulation.await(engine.execute(plan, selection, new Cancellation(), control));
    }
  }

  private PartialResult executePlan(ShardEngine engine, ShardPlan plan, ReportQuery query) {
    return simulation.await(
        engine.execute(plan, new Subquery(query).selectReport(query.limit()), new Cancellation()));
  }

  private static ReportQuery createQuery(SplittableRandom random) {
    List<GroupKey> keys =
        new ArrayList<>(
            random
                .ints(2 + random.nextInt(4), 0, KEYS.size())
                .distinct()
                .mapToObj(KEYS::get)
                .toList());
    if (random.nextInt(3) == 0) {
      keys.add(
          random.nextInt(keys.size()),
          List.of(TimeGrain.DAY, TimeGrain.HOUR, TimeGrain.HOUR_OF_DAY).get(random.nextInt(3)));
    }
    ReportField first =
        random.nextInt(3) == 0 ? keys.getLast() : METRICS.get(random.nextInt(METRICS.size()));
    Filter filter =
        random.nextBoolean()
            ? new Filter.IdIn(Dimension.CAMPAIGN, List.of(1L, 4L))
            : new Filter.Contains(Dimension.PUBLISHER, List.of("7"));
    return ReportQuery.builder(
            START_MS + (random.nextBoolean() ? 0 : random.nextInt(9_000_000)),
            START_MS + 2 * DAY_MS)
        .advertiser(1L)
        .groupBy(keys)
        .metrics(METRICS)
        .filter(
            List.of(Filter.matchAll(), Filter.matchAll(), filter, new Filter.Not(filter))
                .get(random.nextInt(4)))
        .having(
            random.nextInt(4) > 0
                ? List.of()
                : List.of(
                    new MetricCondition(
                        Metric.IMPRESSIONS,
                        random.nextBoolean() ? ComparisonOperator.GT : ComparisonOperator.LT,
                        BigDecimal.valueOf(random.nextInt(40)))))
        .orderBy(List.of(new SortKey(first, random.nextInt(3) > 0)))
        .limit(random.nextInt(6))
        .build();
  }

  /**
   * Loads skewed events. Voids remove every group of the first publishers, so a cutoff from a
   * sample is too low. Refunds cancel the marginal of the largest creative, but not its largest
   * groups.
   */
  private StoreSnapshot loadStore(SplittableRandom random, boolean hasRefunds) {
    IntUnaryOperator skewed = bound -> (int) StrictMath.pow(bound, random.nextDouble());
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < 12_000; index++) {
      int creative = skewed.applyAsInt(60);
      int placement = skewed.applyAsInt(900);
      boolean isRefund = hasRefunds && creative == 1 && placement > 20;
      events.add(
          Event.builder(
                  "id" + index,
                  START_MS + random.nextLong(2 * DAY_MS),
                  EventType.fromCode(Math.max(0, random.nextInt(-20, 3))),
                  1)
              .setCampaign(creative % 7)
              .setCreative(creative)
              .setPublisher("p" + (999 - placement / 3))
              .setPlacement("s" + placement)
              .setCountry("A" + (char) ('A' + skewed.applyAsInt(25)))
              .setDevice("d" + skewed.applyAsInt(5))
              .setCostMicros(((isRefund ? -1L : 1L) << 28) * random.nextInt(3))
              .build());
    }
    ShardStore store =
        simulation.await(ShardStores.openStore(simulation.getMachine("central-1").start()));
    simulation.await(store.fold(List.of(EventBatch.of(events)), Coverage.EMPTY, Map.of()));
    simulation.await(store.compact());
    // A sealed day's codes are in the order of their values.
    simulation.await(store.startSealing().sealDay(START_MS));
    List<Event> voids =
        events.stream()
            .filter(event -> event.publisher().compareTo("p720") < 0)
            .map(event -> event.toBuilder().setRevision(1).setVoid(true).build())
            .toList();
    simulation.await(store.fold(List.of(EventBatch.of(voids)), Coverage.EMPTY, Map.of()));
    return store.pinSnapshot();
  }

  private static List<Object> listCells(ReportQuery query, PartialResult result) {
    List<Object> cells = new ArrayList<>(List.of(result.isTruncated()));
    for (int row = 0; row < result.getRowCount(); row++) {
      for (int key = 0; key < query.groupBy().size(); key++) {
        cells.add(
            result.getKeyColumn(key) instanceof TextColumn
                ? new String(result.getTextKey(key, row), StandardCharsets.UTF_8)
                : result.getLongKey(key, row));
      }
      for (Metric sum : query.getRequiredSums()) {
        cells.add(result.getSums(sum).getBigInteger(row));
      }
    }
    return cells;
  }
}
