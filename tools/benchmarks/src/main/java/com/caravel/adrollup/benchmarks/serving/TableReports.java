package com.caravel.adrollup.benchmarks.serving;

import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.aggregate.Tuning;
import com.caravel.adrollup.engine.gather.ReportGatherer;
import com.caravel.adrollup.engine.gather.ShardFetcher;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.engine.schedule.MorselScheduler;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.serving.scan.TableEngine;
import com.caravel.adrollup.serving.scan.TableRead;
import com.caravel.adrollup.serving.table.TableFile;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/** Runs reports on {@link GeneratedTables}, as one node that has all of them. Methods block. */
final class TableReports {
  private static final int MAX_ROW_COUNT = 1_000_000;

  final TableEngine engine;

  private final GeneratedTables tables;
  private final MorselScheduler scheduler;
  private final ReportGatherer gatherer;

  /** Keeps the dictionaries of the edges out of the measured engine's cache. */
  private final TableEngine edgeEngine;

  private long reportCount;

  TableReports(EventLoop loop, GeneratedTables tables) {
    this.tables = tables;
    int threadCount = loop.getParallelism(WorkerPool.QUERY);
    long heapBytes = Runtime.getRuntime().maxMemory();
    Resources resources = new Resources(heapBytes / 4, Tuning.DEFAULT);
    engine = new TableEngine(resources, threadCount, heapBytes / 3);
    edgeEngine = new TableEngine(resources, threadCount, heapBytes / 64);
    scheduler = new MorselScheduler(loop, WorkerPool.QUERY, threadCount);
    gatherer = new ReportGatherer(loop);
  }

  /** Returns the groups of the partial quarter hours of a range, which the shards would send. */
  List<PartialResult> computeEdges(ReportQuery query) throws IOException {
    long firstCellMs = Math.min(query.toMs(), Grain.QUARTER_HOUR.getCellEnd(query.fromMs() - 1));
    long lastCellMs = Math.max(firstCellMs, Grain.QUARTER_HOUR.getCellStart(query.toMs()));
    List<PartialResult> edges = new ArrayList<>();
    for (TimeRange range :
        List.of(
            new TimeRange(query.fromMs(), firstCellMs), new TimeRange(lastCellMs, query.toMs()))) {
      if (range.fromMs() < range.toMs()) {
        try (TableFile table = tables.buildEdgeTable(range, query.advertiser())) {
          ReportQuery edgeQuery =
              query.toBuilder()
                  .range(table.getSpec().fromMs(), table.getSpec().toMs())
                  .metrics(Metric.BUILT_IN.stream().filter(metric -> !metric.isRatio()).toList())
                  .build();
          GroupSelection all =
              new Subquery(edgeQuery).selectAllGroups(Integer.MAX_VALUE - 1, List.of());
          edges.add(
              edgeEngine
                  .computeGroups(
                      edgeQuery, all, List.of(new TableRead(table)), List.of(), createJob())
                  .join());
        }
      }
    }
    return edges;
  }

  /** Returns nothing if the tables lack the memory, in which case a cluster asks the shards. */
  Optional<PartialResult> runReport(ReportQuery query, List<PartialResult> edges) {
    List<TableRead> reads = tables.listReads(query);
    Job job = createJob();
    long searchId = ++reportCount;
    ShardFetcher fetcher =
        (_, selection) -> engine.computeGroups(query, selection, reads, edges, searchId, job);
    try {
      return Optional.of(
          gatherer.gatherReport(new Subquery(query), MAX_ROW_COUNT, 1, fetcher, job).join());
    } catch (CompletionException e) {
      if (Futures.unwrap(e) instanceof ServiceException error
          && error.getCode().equals("query_memory_exceeded")) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private Job createJob() {
    return scheduler.createJob(new Cancellation());
  }
}
