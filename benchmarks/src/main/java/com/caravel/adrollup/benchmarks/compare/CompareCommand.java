package com.caravel.adrollup.benchmarks.compare;

import com.caravel.adrollup.benchmarks.load.WorkloadOptions;
import com.caravel.adrollup.benchmarks.peer.AdrollupSystem;
import com.caravel.adrollup.benchmarks.peer.ClickHouseSystem;
import com.caravel.adrollup.benchmarks.peer.DuckDbSystem;
import com.caravel.adrollup.benchmarks.peer.MeasuredSystem;
import com.caravel.adrollup.model.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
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
        "Runs adrollup, ClickHouse and DuckDB on the same cores, data and queries. --event-rate is the peak rate; 0 skips the phases with ingest. Exits with 1 if their answers differ.")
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
      names = "--chdb-library",
      description = "ClickHouse's libchdb.so (default: ${DEFAULT-VALUE}).")
  private Path chdbLibrary = Path.of("target/chdb/node_modules/@chdb/lib-linux-x64-gnu/libchdb.so");

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A setting of the adrollup cluster.")
  private Map<String, String> settings = new TreeMap<>();

  @Option(names = "--child", hidden = true)
  private @Nullable SystemName childSystem;

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    if (systems.contains(SystemName.CLICKHOUSE) && !Files.isRegularFile(chdbLibrary)) {
      throw new IOException(
          "--chdb-library=%s does not exist. Install it with: npm install --prefix target/chdb chdb@3.4.0"
              .formatted(chdbLibrary));
    }
    Plan plan = openPlan();
    if (childSystem != null) {
      try (MeasuredSystem system = startSystem(childSystem)) {
        Json.MAPPER.writeValue(
            getResultFile(childSystem).toFile(),
            new SystemRun(system, workload, plan.historyEndMs()).measureSystem());
      }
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
          file.toFile(), new Plan(workload.seed, System.currentTimeMillis(), workload.toString()));
    }
    Plan plan = Json.MAPPER.readValue(file.toFile(), Plan.class);
    if (!spec.commandLine().getParseResult().hasMatchedOption("--seed")) {
      workload.seed = plan.seed();
    }
    if (!plan.workload().equals(workload.toString())) {
      throw new IOException(
          "--output-dir=%s has results of another workload: %s"
              .formatted(outputDirectory, plan.workload()));
    }
    return plan;
  }

  private MeasuredSystem startSystem(SystemName system) throws IOException, InterruptedException {
    Path directory = getDataDirectory(system);
    return switch (system) {
      case ADROLLUP -> new AdrollupSystem(directory, settings);
      case CLICKHOUSE -> new ClickHouseSystem(directory, chdbLibrary);
      case DUCKDB -> new DuckDbSystem(directory);
    };
  }

  private void measureInChildProcess(SystemName system) throws IOException, InterruptedException {
    System.err.println("Measuring " + system);
    List<String> command = new ArrayList<>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            spec.root().userObject().getClass().getName()));
    command.addAll(spec.root().commandLine().getParseResult().originalArgs());
    command.add("--child=" + system);
    Files.deleteIfExists(getResultFile(system));
    // This fails if the directory exists, so only files that the child wrote are deleted.
    Path dataDirectory = Files.createDirectory(getDataDirectory(system));
    int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
    if (exitCode != 0) {
      throw new IOException(
          "Measuring %s failed with exitCode=%d; its data remains in %s"
              .formatted(system, exitCode, dataDirectory));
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
      if (Files.exists(getResultFile(system))) {
        measurements.add(Json.MAPPER.readValue(getResultFile(system).toFile(), Measurement.class));
      }
    }
    PrintWriter output = spec.commandLine().getOut();
    ComparisonTable table = new ComparisonTable(measurements);
    output.println(workload);
    table.printFigures(output);
    return table.compareAnswers(output);
  }

  private Path getDataDirectory(SystemName system) {
    return outputDirectory.resolve(system.name().toLowerCase(Locale.ROOT) + "-data");
  }

  private Path getResultFile(SystemName system) {
    return outputDirectory.resolve(system.name().toLowerCase(Locale.ROOT) + ".json");
  }
}
