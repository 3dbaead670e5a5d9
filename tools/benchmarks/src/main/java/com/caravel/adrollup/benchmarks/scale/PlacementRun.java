package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.benchmarks.load.Timing;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.output.JsonReportWriter;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.result.ReportStats;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreStatus;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.QueryGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Measures placements on one cluster. The nodes outnumber the cores, so throughput is derived from
 * the CPU time of the busiest node.
 */
record PlacementRun(
    InProcessCluster cluster,
    EventGenerator history,
    List<EventBatch> batches,
    DistinctAnswers answers,
    ResultTable table,
    Duration duration) {
  private static final int CHECKED_QUERY_COUNT = 100;
  private static final int TIMED_QUERIES_PER_SECOND = 250;
  private static final int SURGE_EVENT_COUNT = 500_000;
  private static final int SURGE_RANK = 1_000;

  void measurePlacement(String name, Placement placement) throws IOException, InterruptedException {
    ResultTable.Column column =
        table.addColumn(name + '/' + cluster.getShardCount(), cluster.getShardCount());
    List<StoreStatus> stores =
        placement.loadEvents(batches).stream().map(ShardStore::getStatus).toList();
    double replicaEventCount = (double) Topology.REPLICATION_FACTOR * history.getEventCount();
    DoubleSummaryStatistics events = summarizeByNode(stores, StoreStatus::eventCount);
    column.addValue("Copies of an event", events.getSum() / history.getEventCount());
    column.addValue("Busiest node's events / mean", events.getMax() / events.getAverage());
    column.addValue(
        "Rollup bytes per event, of 3 copies",
        summarizeByNode(stores, StoreStatus::rollupBytes).getSum() / replicaEventCount);
    for (DashboardLoad load : List.of(DashboardLoad.ALL, DashboardLoad.SMALL)) {
      measureThroughput(placement, load, column);
    }
    measureLatency(placement, column);
    measureSurge(placement, column);
  }

  private void measureThroughput(Placement placement, DashboardLoad load, ResultTable.Column column)
      throws IOException, InterruptedException {
    LongFunction<JsonNode> requests = load.createRequests(history);
    LongAdder rowCount = new LongAdder();
    TimedLoop loop =
        new TimedLoop(
            Runtime.getRuntime().availableProcessors(),
            index -> {
              ReportStats stats = executeQuery(placement, requests.apply(index)).stats();
              rowCount.add(stats.rawRowsScanned() + stats.rollupRowsScanned());
            });
    loop.runFor(duration);
    rowCount.reset();
    double[] before = cluster.getCpuSecondsByNode();
    double queryCount = (double) loop.runFor(duration).operationCount();

    DoubleSummaryStatistics cpuSeconds =
        ResultTable.summarizeIncrease(before, cluster.getCpuSecondsByNode());
    column.addValue(
        load.getLabel() + ", per CPU second of the busiest node", queryCount / cpuSeconds.getMax());
    column.addValue(load.getLabel() + ", CPU ms each", 1e3 * cpuSeconds.getSum() / queryCount);
    column.addValue(load.getLabel() + ", rows read each", rowCount.sum() / queryCount);
  }

  private void measureLatency(Placement placement, ResultTable.Column column)
      throws IOException, InterruptedException {
    QueryGenerator queries = DashboardLoad.createGenerator(history);
    for (int index = 0; index < CHECKED_QUERY_COUNT; index++) {
      JsonNode request = queries.getQuery(index).request();
      ByteArrayOutputStream json = new ByteArrayOutputStream();
      JsonReportWriter.writeReport(executeQuery(placement, request), json);
      answers.addAnswer(request, json.toString(StandardCharsets.UTF_8));
    }
    List<Timing> timings = new ArrayList<>();
    List<Timing> criticalPaths = new ArrayList<>();
    for (int index = 0; index < TIMED_QUERIES_PER_SECOND * duration.toSeconds(); index++) {
      JsonNode request = queries.getQuery((long) CHECKED_QUERY_COUNT + index).request();
      double[] before = cluster.getCpuSecondsByNode();
      long startNanos = System.nanoTime();
      executeQuery(placement, request);
      timings.add(Timing.measureSince(startNanos));
      criticalPaths.add(
          new Timing(0, estimateCriticalPathMs(before, cluster.getCpuSecondsByNode())));
    }
    column.addValue("Whole mix, one client, p50 ms", Timing.getPercentileMs(timings.stream(), 50));
    column.addValue("Whole mix, one client, p99 ms", Timing.getPercentileMs(timings.stream(), 99));
    column.addValue(
        "The same from CPU times, p50 ms", Timing.getPercentileMs(criticalPaths.stream(), 50));
    column.addValue(
        "The same from CPU times, p99 ms", Timing.getPercentileMs(criticalPaths.stream(), 99));
  }

  /** Adds the CPU times of the two busiest nodes: usually the coordinator and the slowest shard. */
  private static double estimateCriticalPathMs(double[] before, double[] after) {
    return 1e3
        * IntStream.range(0, after.length)
            .mapToDouble(node -> after[node] - before[node])
            .sorted()
            .skip(after.length - 2L)
            .sum();
  }

  /** Gives the 30% of the traffic that the largest advertiser had to a small one. */
  private void measureSurge(Placement placement, ResultTable.Column column)
      throws IOException, InterruptedException {
    long largeAdvertiser = history.getCatalog().getAdvertiserId(0);
    long surgingAdvertiser = history.getCatalog().getAdvertiserId(SURGE_RANK);
    EventBatch surge =
        EventBatch.of(
            history.getEvents(0, Math.min(SURGE_EVENT_COUNT, history.getEventCount())).stream()
                .map(
                    event ->
                        event.advertiser() == largeAdvertiser
                            ? Event.builder(
                                    event.eventId(),
                                    event.eventTimeMs(),
                                    event.type(),
                                    surgingAdvertiser)
                                .build()
                            : event)
                .toList());
    column.addValue(
        "Sudden 30% advertiser, busiest node's ingest / mean", measureSkew(placement, surge));
    placement.adaptToTraffic(cluster.loadStores(List.of(surge), List::of).getFirst());
    column.addValue("The same after detection", measureSkew(placement, surge));
  }

  private double measureSkew(Placement placement, EventBatch batch) {
    DoubleSummaryStatistics rows =
        summarizeByNode(placement.splitBatch(batch), EventBatch::getRowCount);
    return rows.getMax() / rows.getAverage();
  }

  /** Adds, for each node, the values of its shard's part and of its home replica's. */
  private <T> DoubleSummaryStatistics summarizeByNode(List<T> parts, ToLongFunction<T> value) {
    int shardCount = cluster.getShardCount();
    return IntStream.range(0, Topology.REPLICATION_FACTOR * shardCount)
        .mapToLong(
            node ->
                value.applyAsLong(parts.get(node / Topology.REPLICATION_FACTOR))
                    + (parts.size() > shardCount
                        ? value.applyAsLong(parts.get(shardCount + node))
                        : 0))
        .asDoubleStream()
        .summaryStatistics();
  }

  private static Report executeQuery(Placement placement, JsonNode request)
      throws InterruptedException {
    ReportQuery query =
        ReportQueryParser.parseQuery(
            RequestValue.parseBody(ByteBuffer.wrap(Json.toBytes(request))));
    List<QueryService> coordinators = placement.getCoordinators(query.advertiser());
    return Futures.await(
        coordinators.get(ThreadLocalRandom.current().nextInt(coordinators.size())).execute(query));
  }
}
