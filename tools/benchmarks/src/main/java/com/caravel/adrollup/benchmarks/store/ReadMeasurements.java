package com.caravel.adrollup.benchmarks.store;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.TimeBuckets;
import com.caravel.adrollup.store.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.workload.GeneratedQuery;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Measures a snapshot's decoding speed and plans, on the calling thread. */
final class ReadMeasurements {
  private static final int BATCH_ROWS = 1024;
  private static final int REPEAT_COUNT = 8;
  private static final int QUERY_COUNT = 3000;

  private interface ColumnReader {
    void readColumn(Scan scan, int startRow, int rowCount);
  }

  private ReadMeasurements() {}

  static void printDecodingTimes(StoreSnapshot snapshot, long advertiser) {
    List<Scan> scans =
        snapshot.planScans(
            new ScanRequest(
                advertiser, 0, Long.MAX_VALUE, Set.of(), ScanRequest.SINGLE_BUCKET, true));
    ReadBuffers buffers = new ReadBuffers();
    int[] ints = new int[BATCH_ROWS];
    long[] longs = new long[BATCH_ROWS];
    Map<String, ColumnReader> readers = new TreeMap<>();
    readers.put("time", (scan, start, count) -> scan.readTimesMs(buffers, start, count, longs));
    readers.put("type", (scan, start, count) -> scan.readTypeCodes(buffers, start, count, ints));
    for (DimensionGroup group : DimensionGroup.ALL) {
      readers.put(
          group.name(),
          (scan, start, count) -> scan.readTupleCodes(buffers, group, start, count, ints));
    }
    for (Measure measure : List.of(Measure.COST_MICROS, Measure.REVENUE_MICROS)) {
      readers.put(
          measure.name(),
          (scan, start, count) -> scan.readMeasure(buffers, measure, start, count, longs));
    }
    List<ColumnReader> columns = List.copyOf(readers.values());
    readers.put(
        "whole row",
        (scan, start, count) -> columns.forEach(column -> column.readColumn(scan, start, count)));
    System.out.print("decoding ns per value:");
    readers.forEach(
        (name, reader) ->
            System.out.printf(
                " %s %.2f",
                name,
                IntStream.range(0, REPEAT_COUNT)
                    .mapToDouble(_ -> measureColumn(scans, reader))
                    .min()
                    .orElseThrow()));
    System.out.println();
  }

  static void printPlanSizes(StoreSnapshot snapshot, QueryGenerator generator) {
    for (QueryClass queryClass : QueryClass.values()) {
      LongStream.range(0, queryClass == QueryClass.BILLING ? 20 : QUERY_COUNT)
          .mapToObj(index -> generator.getQuery(index, queryClass))
          .collect(
              Collectors.groupingBy(
                  GeneratedQuery::isLargeAdvertiser, TreeMap::new, Collectors.toList()))
          .forEach(
              (isLarge, queries) ->
                  printPlans(
                      queryClass + (isLarge ? ", large advertiser" : ""), snapshot, queries));
    }
  }

  private static void printPlans(
      String name, StoreSnapshot snapshot, List<GeneratedQuery> queries) {
    long[] rowCounts = new long[queries.size()];
    long eventCount = 0;
    long planningNanos = 0;
    int rollupQueryCount = 0;
    for (int index = 0; index < rowCounts.length; index++) {
      ReportQuery query = ReportQueryParser.parseQuery(queries.get(index).request().toString());
      long startNanos = getCpuNanos();
      List<Scan> scans = planScans(snapshot, query, false);
      planningNanos += getCpuNanos() - startNanos;
      rowCounts[index] = countRows(scans);
      rollupQueryCount += scans.stream().anyMatch(Scan::isRollup) ? 1 : 0;
      eventCount += countRows(planScans(snapshot, query, true));
    }
    Arrays.sort(rowCounts);
    int count = rowCounts.length;
    System.out.printf(
        "%s: %d%% use a rollup; mean %,d events; rows read mean %,d, p50 %,d, p90 %,d, p99 %,d; planning %d us%n",
        name,
        100 * rollupQueryCount / count,
        eventCount / count,
        Arrays.stream(rowCounts).sum() / count,
        rowCounts[count / 2],
        rowCounts[count * 9 / 10],
        rowCounts[count * 99 / 100],
        planningNanos / count / 1000);
  }

  private static List<Scan> planScans(StoreSnapshot snapshot, ReportQuery query, boolean rawOnly) {
    return snapshot.planScans(createRequest(query, rawOnly));
  }

  static ScanRequest createRequest(ReportQuery query, boolean rawOnly) {
    TimeBuckets buckets = TimeBuckets.of(query);
    LongUnaryOperator bucketEnd =
        query.getTimeGrains().isEmpty()
            ? ScanRequest.SINGLE_BUCKET
            : timeMs -> buckets.findBucket(timeMs).endMs();
    return new ScanRequest(
        query.advertiser(),
        query.fromMs(),
        query.toMs(),
        query.getRequiredDimensions(),
        bucketEnd,
        rawOnly,
        query.filter());
  }

  private static double measureColumn(List<Scan> scans, ColumnReader reader) {
    long startNanos = getCpuNanos();
    for (Scan scan : scans) {
      for (int start = 0; start < scan.getRowCount(); start += BATCH_ROWS) {
        reader.readColumn(scan, start, Math.min(BATCH_ROWS, scan.getRowCount() - start));
      }
    }
    return (double) (getCpuNanos() - startNanos) / countRows(scans);
  }

  private static long countRows(List<Scan> scans) {
    return scans.stream().mapToLong(Scan::getRowCount).sum();
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
