package com.caravel.adrollup.benchmarks.serving;

import com.caravel.adrollup.benchmarks.scale.InMemoryNetwork;
import com.caravel.adrollup.benchmarks.scan.EngineBenchmark;
import com.caravel.adrollup.benchmarks.scan.LocalGatherer;
import com.caravel.adrollup.benchmarks.store.StandaloneStore;
import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.RowOrder;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.ReportField;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestContext;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.query.SortKey;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.serving.build.BuildLimits;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.table.TableFile;
import com.caravel.adrollup.serving.table.TableSpec;
import com.caravel.adrollup.serving.table.TupleList;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.system.ThreadEventLoop;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.GeneratedQuery;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import com.caravel.adrollup.workload.WideQueries;
import com.caravel.adrollup.workload.WideSchema;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** See "Measuring" in docs/serving-tables.md. */
@Command(
    name = "serving-tables",
    description =
        "Measures the query mix on one node's serving tables, and on shards with the same events.")
public final class ServingTablesCommand implements Callable<Integer> {
  @Mixin private EventDays days;

  @Option(
      names = "--directory",
      required = true,
      description = "Keeps the data of one set of options between runs.")
  private Path directory = Path.of("");

  @Option(names = "--span-days", description = "Days of one table. Default: ${DEFAULT-VALUE}.")
  private int spanDayCount = 1;

  @Option(
      names = "--bytes-per-event",
      description = "The tables' budget. Default: ${DEFAULT-VALUE}.")
  private double bytesPerEvent = BuildLimits.DEFAULT.bytesPerEvent();

  @Option(
      names = "--shards",
      description =
          "Also runs each query on this many shards, and compares the answers. Default: 0.")
  private int shardCount;

  @Option(names = "--dashboards", description = "Dashboard queries. Default: ${DEFAULT-VALUE}.")
  private int dashboardCount = 2_000;

  @Option(names = "--ad-hoc", description = "Ad hoc queries. Default: ${DEFAULT-VALUE}.")
  private int adHocCount = 1_000;

  @Option(names = "--first-query", description = "Index of the first query. Default: 0.")
  private long firstIndex;

  @Option(names = "--output", description = "File for one line of JSON per query.")
  private @Nullable Path outputFile;

  /**
   * CPU times are in milliseconds. That of the shards is 0 without shards. It is added to that of
   * the tables if they refuse the query.
   */
  private record Measurement(
      String queryClass,
      double tableCpuMs,
      double shardCpuMs,
      ScanStats stats,
      boolean refused,
      boolean differs,
      JsonNode request) {}

  @Override
  public Integer call() throws IOException {
    Catalog catalog = days.createCatalog();
    BuildLimits limits =
        BuildLimits.DEFAULT
            .withBytesPerEvent(bytesPerEvent)
            .withMemory(1L << 30, TupleList.MAX_BYTES)
            .withZones(
                StandaloneStore.createZones(
                    catalog, IntStream.range(0, Catalog.ADVERTISER_COUNT).boxed().toList()));
    List<Measurement> measurements = new ArrayList<>();
    try (ThreadEventLoop loop = new ThreadEventLoop(InMemoryNetwork::exitWithFailure);
        GeneratedTables tables =
            new GeneratedTables(
                directory.resolve("tables"),
                days,
                catalog,
                Dimension.BUILT_IN,
                spanDayCount,
                limits)) {
      printSizes(tables, catalog);
      TableReports reports = new TableReports(loop, tables);
      LocalGatherer shards =
          new LocalGatherer(
              new ShardEngine(loop, Runtime.getRuntime().maxMemory() / 4),
              openShards(loop, catalog),
              shardCount);
      QueryGenerator queries = days.createQueries(catalog);
      // The warm-up compiles the code, and merges the dictionaries.
      for (GeneratedQuery query : listQueries(queries, -1_000_000, 4)) {
        var _ = measureQuery(query, reports, shards);
      }
      for (GeneratedQuery query : listQueries(queries, firstIndex, 1)) {
        measurements.add(measureQuery(query, reports, shards));
      }
      if (days.shape == EventDays.Shape.WIDE) {
        measurements.addAll(measureDeclaredDashboards(loop, catalog, limits, reports, shards));
      }
      System.out.printf("Merged dictionaries: %d MB%n", reports.engine.getDictionaryBytes() >> 20);
    }
    if (outputFile != null) {
      Files.write(
          outputFile,
          measurements.stream().map(run -> Json.MAPPER.valueToTree(run).toString()).toList());
    }
    measurements.stream()
        .collect(Collectors.groupingBy(Measurement::queryClass, TreeMap::new, Collectors.toList()))
        .forEach(this::printClass);
    long differenceCount = measurements.stream().filter(Measurement::differs).count();
    System.out.println(
        shardCount == 0
            ? "Answers were not checked"
            : differenceCount + " answers differ from the shards'");
    return differenceCount == 0 ? 0 : 1;
  }

  /** Runs each dashboard that has a breakdown as it is, and then by a declared dimension. */
  private List<Measurement> measureDeclaredDashboards(
      ThreadEventLoop loop,
      Catalog catalog,
      BuildLimits limits,
      TableReports builtInReports,
      LocalGatherer shards)
      throws IOException {
    TableSpec spec =
        new TableKey(TableSlot.ofBucket(0).toDeclared(), EventDays.START_MS)
            .toSpec(catalog.getSchema().listRollupDimensions());
    List<Measurement> measurements = new ArrayList<>();
    try (GeneratedTables tables =
        new GeneratedTables(
            directory.resolve("declared-tables"),
            days,
            catalog,
            spec.dimensions(),
            spanDayCount,
            limits.withBytesPerEvent(BuildLimits.computeDeclaredBytesPerEvent(spec)))) {
      System.out.println("Tables with declared dimensions:");
      printSizes(tables, catalog);
      TableReports reports = new TableReports(loop, tables);
      QueryGenerator queries = days.createQueries(catalog);
      // Negative indexes are the warm-up.
      for (int index = -dashboardCount / 4; index < dashboardCount; index++) {
        GeneratedQuery query = queries.getQuery(firstIndex + index, QueryClass.DASHBOARD);
        Optional<ObjectNode> declared =
            WideQueries.replaceBreakdown(query.request(), new SplittableRandom(index));
        if (declared.isPresent()) {
          List<Measurement> pair =
              List.of(
                  measureRequest("by built-in", query.request(), builtInReports, shards),
                  measureRequest("by declared", declared.get(), reports, shards));
          measurements.addAll(index < 0 ? List.of() : pair);
        }
      }
    }
    return measurements;
  }

  /** Returns the classes' queries interleaved, one in {@code divisor} of the requested number. */
  private List<GeneratedQuery> listQueries(QueryGenerator generator, long first, int divisor) {
    Map<QueryClass, Integer> counts =
        Map.of(
            QueryClass.DASHBOARD,
            dashboardCount,
            QueryClass.AD_HOC,
            adHocCount,
            QueryClass.BILLING,
            days.rank == null ? 12 : 0);
    List<GeneratedQuery> queries = new ArrayList<>();
    for (int index = 0; index < Collections.max(counts.values()) / divisor; index++) {
      for (QueryClass queryClass : QueryClass.values()) {
        if (index < counts.getOrDefault(queryClass, 0) / divisor) {
          queries.add(generator.getQuery(first + index, queryClass));
        }
      }
    }
    return queries;
  }

  private List<StoreSnapshot> openShards(ThreadEventLoop loop, Catalog catalog) throws IOException {
    LongFunction<Event> events = days.createEvents(catalog);
    List<StoreSnapshot> snapshots = new ArrayList<>();
    for (int index = 0; index < shardCount; index++) {
      int shard = index;
      Path shardDirectory = directory.resolve("shard-%d-of-%d".formatted(shard, shardCount));
      boolean isNew = !Files.exists(shardDirectory);
      StandaloneStore store = StandaloneStore.open(loop, shardDirectory, Settings.DEFAULTS);
      if (isNew) {
        long count = Math.ceilDiv(days.getEventCount() - shard, shardCount);
        store.foldEvents(0, count, position -> events.apply(position * shardCount + shard));
      }
      store.runOperation(ShardStore::compact);
      snapshots.add(store.store().pinSnapshot());
    }
    return snapshots;
  }

  private Measurement measureQuery(
      GeneratedQuery generated, TableReports reports, LocalGatherer shards) throws IOException {
    String size = generated.isLargeAdvertiser() ? " large" : "";
    return measureRequest(
        generated.queryClass().name().toLowerCase(Locale.ROOT) + size,
        generated.request(),
        reports,
        shards);
  }

  private Measurement measureRequest(
      String queryClass, JsonNode request, TableReports reports, LocalGatherer shards)
      throws IOException {
    ReportQuery query =
        ReportQueryParser.parseQuery(
            new RequestValue("", request),
            RequestContext.NONE.withSchema(
                days.shape == EventDays.Shape.WIDE ? WideSchema.SCHEMA : Schema.BUILT_IN));
    List<PartialResult> edges = reports.computeEdges(query);
    long startNanos = EngineBenchmark.readQueryCpuNanos();
    Optional<PartialResult> report = reports.runReport(query, edges);
    long tableNanos = EngineBenchmark.readQueryCpuNanos() - startNanos;
    Optional<PartialResult> expected =
        shardCount == 0
            ? Optional.empty()
            : Optional.of(shards.runQuery(query, shards.engine(), new Cancellation()).join());
    long shardNanos =
        shardCount == 0 ? 0 : EngineBenchmark.readQueryCpuNanos() - startNanos - tableNanos;
    return new Measurement(
        queryClass,
        (tableNanos + (report.isPresent() ? 0 : shardNanos)) / 1e6,
        shardNanos / 1e6,
        report.map(PartialResult::getStats).orElse(ScanStats.NONE),
        report.isEmpty(),
        report.isPresent()
            && expected.isPresent()
            && !haveEqualRows(query, report.get(), expected.get()),
        request);
  }

  private static boolean haveEqualRows(
      ReportQuery query, PartialResult report, PartialResult other) {
    RowOrder allFields =
        new RowOrder(
            query.groupBy(),
            Stream.<ReportField>concat(query.groupBy().stream(), query.getRequiredSums().stream())
                .map(field -> new SortKey(field, false))
                .toList());
    return report.getRowCount() == other.getRowCount()
        && report.isTruncated() == other.isTruncated()
        && IntStream.range(0, report.getRowCount())
            .allMatch(row -> allFields.compareRows(report, row, other, row) == 0);
  }

  private void printSizes(GeneratedTables tables, Catalog catalog) {
    long byteCount = tables.tables.stream().mapToLong(TableFile::getSizeBytes).sum();
    System.out.printf(
        "%,d events in %d files: %.2f bytes per event%n",
        days.getEventCount(), tables.tables.size(), (double) byteCount / days.getEventCount());
    if (tables.builtEventCount.get() > 0) {
      System.out.printf(
          "Build: %.2f CPU µs per event%n",
          tables.buildNanos.get() / 1e3 / tables.builtEventCount.get());
    }
    if (days.rank != null) {
      System.out.printf(
          "The slice has 1/%.0f of the advertiser's traffic%n",
          1 / catalog.getSliceShare(days.rank));
    }
  }

  private void printClass(String name, List<Measurement> runs) {
    System.out.printf(
        "%-16s count=%4d refused=%d tables: %s read_kb=%.0f%s%n",
        name,
        runs.size(),
        runs.stream().filter(Measurement::refused).count(),
        formatTimes(runs.stream().mapToDouble(Measurement::tableCpuMs).sorted().toArray()),
        runs.stream().mapToLong(run -> run.stats().byteCount()).average().orElseThrow() / 1e3,
        shardCount == 0
            ? ""
            : " shards: "
                + formatTimes(
                    runs.stream().mapToDouble(Measurement::shardCpuMs).sorted().toArray()));
  }

  private static String formatTimes(double[] sortedMs) {
    return "cpu_ms mean=%.2f p50=%.2f p99=%.1f"
        .formatted(
            Arrays.stream(sortedMs).average().orElseThrow(),
            sortedMs[sortedMs.length / 2],
            sortedMs[sortedMs.length * 99 / 100]);
  }
}
