package com.caravel.adrollup.benchmarks.shardday;

import com.caravel.adrollup.benchmarks.shardday.QueryRunner.Measurement;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.TextColumn;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** See "The shard-day benchmark" in docs/performance.md. */
@Command(
    name = "shard-day",
    description = "Measures the query mix on one shard at the density of production.")
public final class ShardDayCommand implements Callable<Integer> {
  /**
   * The warm-up has as many other queries, because code that is not yet compiled is far slower on
   * many threads.
   */
  private static final long WARM_UP_TIMEOUT_MS = 200;

  private static final int CHECKED_DAY_COUNT = 2;
  private static final int CHECK_TIMEOUT_FACTOR = 2;

  @Mixin private ShardDayOptions options;

  @Option(names = "--dashboards", description = "Dashboard queries. Default: ${DEFAULT-VALUE}.")
  private int dashboardCount = 2_000;

  @Option(names = "--ad-hoc", description = "Ad hoc queries. Default: ${DEFAULT-VALUE}.")
  private int adHocCount = 2_000;

  @Option(
      names = "--checked",
      description =
          "Queries of two days that are compared with a raw recount. Default: ${DEFAULT-VALUE}.")
  private int checkedCount = 60;

  @Option(names = "--first-query", description = "Index of the first query. Default: 0.")
  private long firstIndex;

  @Option(
      names = "--timeout-ms",
      description = "Time after which a query is cancelled. Default: ${DEFAULT-VALUE}.")
  private long timeoutMs = 10_000;

  @Option(
      names = "--warm-up",
      description = "Unmeasured queries before each class. By default as many as are measured.")
  private @Nullable Integer warmUpCount;

  @Option(
      names = "--only",
      split = ",",
      description = "Measures only the queries with these indexes.")
  private Set<Long> selectedIndexes = new HashSet<>();

  @Option(names = "--output", description = "File for one line of JSON per query.")
  private @Nullable Path outputFile;

  @Option(
      names = "--rate",
      description = "Queries per second of a final open-loop phase. By default there is none.")
  private double queryRate;

  @Option(names = "--seconds", description = "Length of that phase. Default: ${DEFAULT-VALUE}.")
  private int openLoopSeconds = 60;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ShardDayStores stores = new ShardDayStores(options)) {
      QueryRunner runner = new QueryRunner(stores, options.shardCount);
      QueryGenerator generator = createGenerator(stores.catalog, options.dayCount);
      List<Measurement> dashboards =
          measureClass(runner, generator, QueryClass.DASHBOARD, dashboardCount);
      List<Measurement> adHoc = measureClass(runner, generator, QueryClass.AD_HOC, adHocCount);
      new CostSummary(dashboards, adHoc, options.shardCount).printSummary();
      if (outputFile != null) {
        Files.write(
            outputFile,
            Stream.concat(dashboards.stream(), adHoc.stream())
                .map(run -> Json.MAPPER.valueToTree(run).toString())
                .toList());
      }
      if (queryRate > 0) {
        new OpenLoopPhase(runner, generator, timeoutMs)
            .printLatencies(firstIndex, queryRate, openLoopSeconds);
      }
      return checkAnswers(runner, createGenerator(stores.catalog, CHECKED_DAY_COUNT)) ? 0 : 1;
    }
  }

  private static QueryGenerator createGenerator(Catalog catalog, int dayCount) {
    return new QueryGenerator(
        catalog,
        ShardDayOptions.START_MS,
        ShardDayOptions.START_MS + dayCount * ShardDayOptions.DAY_MS,
        AdvertiserSample::mapRank);
  }

  private List<Measurement> measureClass(
      QueryRunner runner, QueryGenerator generator, QueryClass queryClass, int queryCount)
      throws InterruptedException {
    for (long index = -Math.min(queryCount, Objects.requireNonNullElse(warmUpCount, queryCount));
        index < 0;
        index++) {
      runner.measureQuery(index, generator.getQuery(index, queryClass), WARM_UP_TIMEOUT_MS);
    }
    List<Measurement> runs = new ArrayList<>();
    for (long index = firstIndex; index < firstIndex + queryCount; index++) {
      if (selectedIndexes.isEmpty() || selectedIndexes.contains(index)) {
        runs.add(runner.measureQuery(index, generator.getQuery(index, queryClass), timeoutMs));
      }
    }
    return runs;
  }

  private boolean checkAnswers(QueryRunner runner, QueryGenerator generator)
      throws InterruptedException {
    int wrongCount = 0;
    int unansweredCount = 0;
    for (long index = firstIndex; index < firstIndex + checkedCount; index++) {
      String request =
          generator
              .getQuery(index, index % 4 == 0 ? QueryClass.DASHBOARD : QueryClass.AD_HOC)
              .request()
              .toString();
      ReportQuery query = ReportQueryParser.parseQuery(request);
      try {
        if (!readCells(runner, query)
            .equals(readCells(runner, query.toBuilder().rawOnly(true).build()))) {
          wrongCount++;
          System.out.println("WRONG ANSWER: " + request);
        }
      } catch (CancellationException | ServiceException e) {
        unansweredCount++;
      }
    }
    System.out.printf(
        "Raw recounts: %d equal, %d different, %d unanswered%n",
        checkedCount - wrongCount - unansweredCount, wrongCount, unansweredCount);
    return wrongCount == 0;
  }

  private List<Object> readCells(QueryRunner runner, ReportQuery query)
      throws InterruptedException {
    PartialResult result = Futures.await(runner.runQuery(query, CHECK_TIMEOUT_FACTOR * timeoutMs));
    List<Object> cells = new ArrayList<>(List.of(result.isTruncated()));
    for (int row = 0; row < result.getRowCount(); row++) {
      for (int key = 0; key < query.groupBy().size(); key++) {
        cells.add(
            result.getKeyColumn(key) instanceof TextColumn
                ? ByteBuffer.wrap(result.getTextKey(key, row))
                : result.getLongKey(key, row));
      }
      for (Metric sum : query.getRequiredSums()) {
        cells.add(result.getSums(sum).getBigInteger(row));
      }
    }
    return cells;
  }
}
