package com.caravel.adrollup.benchmarks.compare;

import com.caravel.adrollup.benchmarks.load.WideCluster;
import com.caravel.adrollup.benchmarks.load.WorkloadOptions;
import com.caravel.adrollup.benchmarks.peer.AdrollupSystem;
import com.caravel.adrollup.benchmarks.peer.ClickHouseSystem;
import com.caravel.adrollup.benchmarks.peer.DuckDbSystem;
import com.caravel.adrollup.benchmarks.peer.MeasuredSystem;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.transport.system.JvmCommands;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.GeneratedQuery;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * Measures adrollup and its peers one after another, each from a process of its own, so that each
 * has the whole machine.
 */
@Command(
    name = "compare",
    description =
        "Runs adrollup, ClickHouse and DuckDB on the same cores, data and queries. Needs Linux. Exits with 1 if their answers differ.")
public final class CompareCommand implements Callable<Integer> {
  private enum SystemName {
    ADROLLUP,
    CLICKHOUSE,
    DUCKDB
  }

  /** What all measurements in one output directory have in common. */
  private record Plan(long seed, long historyEndMs, String workload) {}

  @Spec private CommandSpec spec;
  @Mixin private WorkloadOptions workload;

  @Option(
      names = "--output-dir",
      required = true,
      description =
          "Holds each system's data while it runs, and its results. Results of earlier runs in it are compared too.")
  private Path outputDirectory;

  @Option(
      names = "--systems",
      split = ",",
      description = "The systems to measure (default: adrollup,clickhouse,duckdb).")
  private List<SystemName> systems = List.of(SystemName.values());

  @Option(
      names = "--phases",
      split = ",",
      description =
          "The phases to run (default: load,queries,scans,throughput,uncached,ingest,light,peak).")
  private List<Phase> phases = List.of(Phase.values());

  @Option(
      names = "--keep-data",
      description = "Keeps each system's data, so that a later command can run more phases on it.")
  private boolean keepsData;

  @Option(
      names = "--light-query-rate",
      description =
          "Queries per second of phase light, which lasts 3 times --seconds (default: ${DEFAULT-VALUE}).")
  private int lightQueryRate = 10;

  @Option(
      names = "--page-cache-gib",
      description = "Memory left for the page cache in phase uncached (default: ${DEFAULT-VALUE}).")
  private long pageCacheGib = 4;

  @Option(
      names = "--chdb-library",
      description = "ClickHouse's libchdb.so (default: ${DEFAULT-VALUE}).")
  private Path chdbLibrary = Path.of("target/chdb/node_modules/@chdb/lib-linux-x64-gnu/libchdb.so");

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A setting of the adrollup cluster.")
  private Map<String, String> settings = new TreeMap<>();

  @Option(
      names = "--wide-schema",
      description =
          "Uses the wide data set, with 40 dimensions, 10 types and 8 amounts. Not for DuckDB.")
  private boolean isWide;

  @Option(names = "--child", hidden = true)
  private @Nullable SystemName childSystem;

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    if (systems.contains(SystemName.CLICKHOUSE) && !Files.isRegularFile(chdbLibrary)) {
      throw new IOException(
          "--chdb-library=%s does not exist. Install it with: npm install --prefix target/chdb chdb@3.4.0"
              .formatted(chdbLibrary));
    }
    if (isWide && systems.contains(SystemName.DUCKDB)) {
      throw new IOException("--wide-schema needs --systems without duckdb");
    }
    Plan plan = openPlan();
    if (childSystem != null) {
      measureSystem(childSystem, workload.createHistory(plan.historyEndMs(), isWide));
      return 0;
    }
    for (SystemName system : systems) {
      measureInChildProcess(system);
    }
    return printComparison() ? 0 : 1;
  }

  private Plan openPlan() throws IOException {
    Path file = Files.createDirectories(outputDirectory).resolve("plan.json");
    if (!Files.exists(file)) {
      Json.MAPPER.writeValue(
          file.toFile(), new Plan(workload.seed, System.currentTimeMillis(), describeWorkload()));
    }
    Plan plan = Json.MAPPER.readValue(file.toFile(), Plan.class);
    if (!spec.commandLine().getParseResult().hasMatchedOption("--seed")) {
      workload.seed = plan.seed();
    }
    if (!plan.workload().equals(describeWorkload())) {
      throw new IOException(
          "--output-dir=%s has results of another workload: %s"
              .formatted(outputDirectory, plan.workload()));
    }
    return plan;
  }

  private String describeWorkload() {
    return workload + (isWide ? ", wide data set" : "");
  }

  private void measureSystem(SystemName name, EventGenerator history)
      throws IOException, InterruptedException, TimeoutException {
    try (MeasuredSystem system = startSystem(name, history.getCatalog().getSchema())) {
      if (isWide && name == SystemName.ADROLLUP) {
        WideCluster.declareFields(getDataDirectory(name));
      }
      Measurement result =
          readMeasurement(name).orElse(Measurement.createEmpty(system.getVersion()));
      boolean isCached = false;
      for (Phase phase : EnumSet.copyOf(phases)) {
        result.checkPhaseOrder(phase);
        if (!isCached) {
          loadPageCache(getDataDirectory(name));
        }
        isCached = phase != Phase.UNCACHED;
        MachineUsage start = MachineUsage.read();
        runPhase(phase, system, history, result);
        System.err.printf("%s: %s%n", phase, MachineUsage.read().describeSince(start));
        result.phases().add(phase);
        Json.MAPPER.writeValue(getResultFile(name).toFile(), result);
      }
    }
  }

  private static void loadPageCache(Path path) {
    // A running system deletes files, which File.listFiles tolerates and Files.walk does not.
    File[] children = path.toFile().listFiles();
    if (children != null) {
      Stream.of(children).parallel().map(File::toPath).forEach(CompareCommand::loadPageCache);
      return;
    }
    try {
      Files.copy(path, OutputStream.nullOutputStream());
    } catch (NoSuchFileException _) {
      // Compaction has replaced the file.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void runPhase(
      Phase phase, MeasuredSystem system, EventGenerator history, Measurement result)
      throws IOException, InterruptedException, TimeoutException {
    QueryGenerator generator =
        new QueryGenerator(
            history.getCatalog(),
            history.getArrivalTimeMs(0),
            history.getArrivalTimeMs(history.getEventCount()));
    // Each phase has its own range of query indexes.
    long firstIndex = Integer.toUnsignedLong(phase.name().hashCode()) << 30;
    LongFunction<GeneratedQuery> mix = index -> generator.getQuery(firstIndex + index);
    HistoryPhases atRest = new HistoryPhases(system, history, result);
    LivePhases live = new LivePhases(system, workload, history, result);
    switch (phase) {
      case LOAD -> atRest.loadHistory();
      case QUERIES -> atRest.measureQueries(mix);
      case SCANS -> atRest.measureScans();
      case THROUGHPUT ->
          atRest.measureThroughput(
              index -> generator.getQuery(firstIndex + index, QueryClass.DASHBOARD));
      case UNCACHED -> atRest.measureUncachedQueries(mix, pageCacheGib << 30);
      case INGEST -> live.measureIngest();
      case LIGHT -> live.measureReports("light", mix, lightQueryRate, 3 * workload.durationSeconds);
      case PEAK -> live.measureReports("peak", mix, workload.queryRate, workload.durationSeconds);
    }
  }

  private MeasuredSystem startSystem(SystemName system, Schema schema)
      throws IOException, InterruptedException {
    Path directory = getDataDirectory(system);
    return switch (system) {
      case ADROLLUP -> new AdrollupSystem(directory, settings);
      case CLICKHOUSE -> new ClickHouseSystem(directory, chdbLibrary, schema);
      case DUCKDB -> new DuckDbSystem(directory);
    };
  }

  private void measureInChildProcess(SystemName system) throws IOException, InterruptedException {
    System.err.println("Measuring " + system);
    List<String> options =
        new ArrayList<>(ManagementFactory.getRuntimeMXBean().getInputArguments());
    if (system != SystemName.ADROLLUP) {
      // G1 never copies the peers' large batches, so its pauses do not delay their answers.
      options.removeIf(option -> option.matches("-XX:\\+Use\\w+GC"));
      options.addAll(
          List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=10", "-XX:InitialRAMPercentage=8"));
    }
    List<String> command = JvmCommands.createCommand(options, spec.root().userObject().getClass());
    command.addAll(spec.root().commandLine().getParseResult().originalArgs());
    command.add("--child=" + system);
    Path dataDirectory = getDataDirectory(system);
    if (phases.contains(Phase.LOAD)) {
      // This fails if the directory exists, so only files that a child wrote are deleted.
      Files.createDirectory(dataDirectory);
      Files.deleteIfExists(getResultFile(system));
    } else if (!Files.isDirectory(dataDirectory)) {
      throw new IOException(
          "%s does not exist. Run phase load with --keep-data first.".formatted(dataDirectory));
    }
    int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
    if (exitCode != 0) {
      throw new IOException(
          "Measuring %s failed with exitCode=%d; its data remains in %s"
              .formatted(system, exitCode, dataDirectory));
    }
    if (keepsData) {
      return;
    }
    try (Stream<Path> files = Files.walk(dataDirectory)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  private boolean printComparison() throws IOException {
    List<Measurement> measurements = new ArrayList<>();
    for (SystemName system : SystemName.values()) {
      readMeasurement(system).ifPresent(measurements::add);
    }
    PrintWriter output = spec.commandLine().getOut();
    ComparisonTable table = new ComparisonTable(measurements);
    output.println(describeWorkload());
    table.printFigures(output);
    return table.compareAnswers(output);
  }

  private Optional<Measurement> readMeasurement(SystemName system) throws IOException {
    Path file = getResultFile(system);
    return Files.exists(file)
        ? Optional.of(Json.MAPPER.readValue(file.toFile(), Measurement.class))
        : Optional.empty();
  }

  private Path getDataDirectory(SystemName system) {
    return outputDirectory.resolve(system.name().toLowerCase(Locale.ROOT) + "-data");
  }

  private Path getResultFile(SystemName system) {
    return outputDirectory.resolve(system.name().toLowerCase(Locale.ROOT) + ".json");
  }
}
