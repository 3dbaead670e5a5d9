package com.caravel.adrollup.benchmarks.serving;

import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.benchmarks.load.ClusterMetrics;
import com.caravel.adrollup.benchmarks.scale.DataDirectories;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.QueryClass;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** See "The slice at production's density" in docs/serving-format.md. */
@Command(
    name = "slice",
    description =
        "Runs the query mix on a slice of the largest advertiser at production's density, with an earlier release and with this build.")
public final class SliceCommand implements Callable<Integer> {
  private static final double PRODUCTION_EVENTS_PER_DAY = 460_000.0 * 86_400;
  private static final Map<QueryClass, Double> REPORTS_PER_SECOND =
      Map.of(QueryClass.DASHBOARD, 425.0, QueryClass.AD_HOC, 75.0);
  private static final List<QueryClass> CLASSES = List.of(QueryClass.DASHBOARD, QueryClass.AD_HOC);
  private static final long FIRST_WARMUP_INDEX = -1_000_000;
  private static final int WARMUP_DIVISOR = 4;
  private static final long FIRST_UNCACHED_INDEX = 1_000_000;
  private static final int UNCACHED_DIVISOR = 8;

  /** Days are sealed after 30 flush intervals, and the sites' logs would take most of the disk. */
  private static final Map<String, String> COMMON_SETTINGS =
      Map.of("store_flush_interval", "3s", "log_retention", "1s", "reconcile_interval", "24h");

  private static final List<String> JVM_OPTIONS =
      List.of(
          "--add-modules=jdk.incubator.vector",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:TrimNativeHeapInterval=10000",
          "-Dio.netty.leakDetection.level=disabled");

  @Option(names = "--directory", required = true, description = "Keeps the results between runs.")
  private Path directory = Path.of("");

  @Option(names = "--release", description = "An unpacked release to compare with.")
  private @Nullable Path release;

  @Option(
      names = "--step",
      description =
          "Sets the size: keeps every n-th campaign and publisher. Default: ${DEFAULT-VALUE}.")
  private int sliceStep = 100;

  @Option(
      names = "--events-per-day",
      description =
          "Gives this many events to all advertisers, in place of production's density for one.")
  private @Nullable Long eventsPerDay;

  @Option(names = "--rank", description = "Gives all events to the advertiser of this rank.")
  private @Nullable Integer rank;

  @Option(names = "--concurrency", description = "Queries at a time. Default: ${DEFAULT-VALUE}.")
  private int concurrency = 1;

  @Option(names = "--shape", description = "${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  private EventDays.Shape shape = EventDays.Shape.PLAIN;

  @Option(names = "--days", description = "Default: ${DEFAULT-VALUE}.")
  private int dayCount = 35;

  @Option(names = "--shards", description = "Default: ${DEFAULT-VALUE}.")
  private int shardCount = 16;

  @Option(names = "--queries", description = "Queries of each class. Default: ${DEFAULT-VALUE}.")
  private int queryCount = 4_000;

  @Option(
      names = "--seed",
      description = "Of the catalog and the queries. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(names = "--set", description = "A cluster setting of this build.")
  private Map<String, String> settings = new TreeMap<>();

  @Option(names = "--processes", description = "JVMs for the nodes. Default: ${DEFAULT-VALUE}.")
  private int processCount = 4;

  @Option(names = "--jvm-option", description = "For each JVM of nodes, such as -Xmx8g.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--page-cache-mib",
      description =
          "Ends with further reports of this build, with this much page cache for all nodes' files.")
  private @Nullable Long pageCacheMib;

  @Option(
      names = "--release-cores",
      description = "The cores that the release needs in production. Default: ${DEFAULT-VALUE}.")
  private double releaseCoreCount = 3_600;

  @Option(names = "--keep", description = "Keeps this build's cluster, and reuses a kept one.")
  private boolean keepsData;

  /** What one build measured. Bytes are per event, over all copies. */
  record Result(
      double storeBytes,
      double tableBytes,
      double tableCpuMicros,
      Map<QueryClass, SliceRun.Phase> phases) {
    double sumMix(ToDoubleFunction<SliceRun.Phase> field) {
      return phases.entrySet().stream()
          .mapToDouble(
              entry ->
                  Objects.requireNonNull(REPORTS_PER_SECOND.get(entry.getKey()))
                      * field.applyAsDouble(entry.getValue()))
          .sum();
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    EventDays days = describeEvents();
    System.out.printf(
        "%,d events in %d days, on %d shards%n", days.getEventCount(), dayCount, shardCount);
    Result expected = null;
    Path file = directory.resolve("release.json");
    if (release != null && Files.exists(file)) {
      expected = Json.MAPPER.readValue(file.toFile(), Result.class);
      printResult("release", expected);
    } else if (release != null) {
      expected = measureBuild("release", release, days);
    }
    Result actual = measureBuild("build", null, days);
    if (expected == null) {
      System.out.println("Answers were not checked");
      return 0;
    }
    double ratio = expected.sumMix(SliceRun.Phase::cpuMs) / actual.sumMix(SliceRun.Phase::cpuMs);
    System.out.printf(
        "The release takes %.1f times the CPU time of the mix (%.1f on report threads). Modelled: %.0f / %.1f = %.0f cores%n",
        ratio,
        expected.sumMix(SliceRun.Phase::reportThreadCpuMs)
            / actual.sumMix(SliceRun.Phase::reportThreadCpuMs),
        releaseCoreCount,
        ratio,
        releaseCoreCount / ratio);
    return compareAnswers(expected, actual) ? 0 : 1;
  }

  /** The events end at the time of the directory's first run, so that the last days are open. */
  private EventDays describeEvents() throws IOException {
    Path endFile = Files.createDirectories(directory).resolve("end-time");
    if (!Files.exists(endFile)) {
      Files.writeString(endFile, Instant.now().toString());
    }
    EventDays days = new EventDays();
    days.dayCount = dayCount;
    days.shape = shape;
    days.sliceStep = sliceStep;
    days.seed = seed;
    days.rank = eventsPerDay == null ? Integer.valueOf(0) : rank;
    days.eventsPerDay =
        eventsPerDay != null
            ? eventsPerDay
            : (long)
                (PRODUCTION_EVENTS_PER_DAY
                    * Catalog.getTrafficShare(0)
                    * days.createCatalog().getSliceShare(0));
    days.endAt(Instant.parse(Files.readString(endFile)).toEpochMilli());
    return days;
  }

  private Result measureBuild(String name, @Nullable Path home, EventDays days)
      throws IOException, InterruptedException, TimeoutException {
    Path root = directory.resolve(name).toAbsolutePath();
    Path loadedFile = root.resolve("loaded");
    Map<String, String> allSettings = new TreeMap<>(COMMON_SETTINGS);
    if (home == null) {
      // A slice stands for a larger day.
      allSettings.putAll(
          Map.of(
              "serving_min_day_rows",
              "1",
              "serving_partition_rows",
              "50000",
              "serving_range_rows",
              "1"));
      allSettings.putAll(settings);
    }
    List<String> arguments =
        new ArrayList<>(List.of(root.toString(), Integer.toString(shardCount)));
    allSettings.forEach((key, value) -> arguments.addAll(List.of(key, value)));
    List<String> options = Stream.concat(JVM_OPTIONS.stream(), jvmOptions.stream()).toList();
    Result result;
    try (HostedCluster host =
            new HostedCluster(
                home, processCount, options, arguments, directory.resolve(name + ".log"));
        ClusterClient client = new ClusterClient(ClusterFile.read(root))) {
      SliceRun run = new SliceRun(host, client, days, concurrency);
      if (!Files.exists(loadedFile)) {
        run.uploadTimeZones();
        run.loadEvents();
        Files.createFile(loadedFile);
      }
      System.err.printf("%tT %s: loaded%n", LocalTime.now(ZoneOffset.UTC), name);
      ClusterMetrics metrics = run.waitUntilIdle();
      System.err.printf("%tT %s: sealed and built%n", LocalTime.now(ZoneOffset.UTC), name);
      result =
          new Result(
              metrics.getSum("adrollup_store_bytes") / (double) days.getEventCount(),
              metrics.getSum("adrollup_serving_bytes") / (double) days.getEventCount(),
              host.readUsage().sumTableSeconds() * 1e6 / (double) days.getEventCount(),
              runPhases(run, 0, queryCount));
      Files.write(directory.resolve(name + ".json"), Json.toBytes(result));
      printResult(name, result);
      if (home == null && pageCacheMib != null) {
        host.limitPageCache(pageCacheMib << 20);
        System.out.printf("With a page cache of %d MiB:%n", pageCacheMib);
        runPhases(run, FIRST_UNCACHED_INDEX, Math.ceilDiv(queryCount, UNCACHED_DIVISOR))
            .forEach(SliceCommand::printPhase);
      }
    }
    if (home != null || !keepsData) {
      DataDirectories.deleteRecursively(root);
    }
    return result;
  }

  /** Runs {@code count} queries of each class from {@code firstIndex}, after a warm-up. */
  private static Map<QueryClass, SliceRun.Phase> runPhases(SliceRun run, long firstIndex, int count)
      throws IOException, InterruptedException {
    Map<QueryClass, SliceRun.Phase> phases = new TreeMap<>();
    HostProcess.Usage idle = run.measureIdleUsage();
    for (QueryClass queryClass : CLASSES) {
      var _ =
          run.runQueries(queryClass, FIRST_WARMUP_INDEX - firstIndex, count / WARMUP_DIVISOR, idle);
    }
    idle = run.measureIdleUsage();
    for (QueryClass queryClass : CLASSES) {
      phases.put(queryClass, run.runQueries(queryClass, firstIndex, count, idle));
      System.err.printf("%tT ran %s%n", LocalTime.now(ZoneOffset.UTC), queryClass);
    }
    return phases;
  }

  private static void printResult(String name, Result result) {
    System.out.printf(
        "%s: bytes per event: stores %.1f, tables %.1f; CPU µs per event for tables: %.2f%n",
        name, result.storeBytes(), result.tableBytes(), result.tableCpuMicros());
    result.phases().forEach(SliceCommand::printPhase);
  }

  private static void printPhase(QueryClass queryClass, SliceRun.Phase phase) {
    List<SliceRun.Answer> answers = phase.answers();
    double[] latenciesMs =
        answers.stream().mapToDouble(SliceRun.Answer::latencyMs).sorted().toArray();
    System.out.printf(
        "  %-9s CPU ms: %.1f (report threads %.1f); latency ms: p50 %.1f, p99 %.0f, max %.0f; disk kB: %.0f; rows: tables %.0f, shards %.0f; failed: %d%n",
        queryClass,
        phase.cpuMs(),
        phase.reportThreadCpuMs(),
        latenciesMs[latenciesMs.length / 2],
        latenciesMs[latenciesMs.length * 99 / 100],
        latenciesMs[latenciesMs.length - 1],
        phase.readBytes() / 1e3,
        answers.stream().mapToLong(SliceRun.Answer::tableRowCount).average().orElseThrow(),
        answers.stream().mapToLong(SliceRun.Answer::shardRowCount).average().orElseThrow(),
        answers.stream().filter(SliceCommand::isFailure).count());
  }

  /**
   * A report that only the release refuses is not compared, and one that only this build refuses
   * differs.
   */
  private static boolean compareAnswers(Result expected, Result actual) {
    int comparedCount = 0;
    List<String> differences = new ArrayList<>();
    for (QueryClass queryClass : CLASSES) {
      List<SliceRun.Answer> expectedAnswers =
          Objects.requireNonNull(expected.phases().get(queryClass)).answers();
      List<SliceRun.Answer> answers =
          Objects.requireNonNull(actual.phases().get(queryClass)).answers();
      for (int index = 0; index < Math.min(answers.size(), expectedAnswers.size()); index++) {
        if (!isFailure(expectedAnswers.get(index))) {
          comparedCount++;
          if (!answers.get(index).rowsHash().equals(expectedAnswers.get(index).rowsHash())) {
            differences.add(queryClass + " " + answers.get(index));
          }
        }
      }
    }
    System.out.printf(
        "%d of %d answers differ from the release's%n", differences.size(), comparedCount);
    differences.stream().limit(10).forEach(System.out::println);
    return differences.isEmpty();
  }

  private static boolean isFailure(SliceRun.Answer answer) {
    return answer.rowsHash().startsWith("!");
  }
}
