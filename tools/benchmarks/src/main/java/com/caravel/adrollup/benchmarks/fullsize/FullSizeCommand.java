package com.caravel.adrollup.benchmarks.fullsize;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.benchmarks.fullsize.machine.Bundle;
import com.caravel.adrollup.benchmarks.fullsize.plan.Deployment;
import com.caravel.adrollup.benchmarks.fullsize.plan.Plan;
import com.caravel.adrollup.benchmarks.fullsize.plan.Schedule;
import com.caravel.adrollup.benchmarks.fullsize.result.Results;
import com.caravel.adrollup.benchmarks.fullsize.summary.Summary;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code benchmark full-size}; see docs/full-size.md. */
@Command(
    name = "full-size",
    description = "Runs the main job on many machines, with faults, and shows where the time goes.",
    subcommands = LocalRunCommand.class)
public final class FullSizeCommand {
  @Command(name = "plan", description = "Prints the default plan.")
  void printPlan() throws IOException {
    System.out.print(Plan.readDefaultText());
  }

  @Command(name = "prepare", description = "Writes the directory that every machine needs.")
  void prepareBundle(
      @Mixin PrepareOptions options,
      @Option(
              names = "--hosts",
              required = true,
              paramLabel = "FILE",
              description = "As for 'adrollup init', and at least one line 'client HOST'.")
          Path hostsFile,
      @Option(names = "--bundle-dir", required = true, description = "The directory to create.")
          Path bundleDirectory)
      throws IOException, InterruptedException {
    printSchedule(
        options.writeBundle(
            new Bundle(bundleDirectory.toAbsolutePath()),
            Files.readAllLines(hostsFile),
            options.readPlanText()));
  }

  @Command(
      name = "schedule",
      description = "Checks a bundle's plan, and prints its phases and the operator's steps.")
  void printSchedule(@Parameters(paramLabel = "BUNDLE_DIR") Path bundleDirectory)
      throws IOException {
    printSchedule(Schedule.readBundle(bundleDirectory, System.currentTimeMillis()));
  }

  @Command(
      name = "summarize",
      description = "Prints a run's tables, checks its answers, and exits with 1 on a wrong one.")
  int summarizeResults(
      @Parameters(paramLabel = "DIR", description = "Has all machines' result files, at any depth.")
          Path directory,
      @Option(
              names = "--details",
              paramLabel = "FILE",
              description = "Writes the slowest reports, misses, warnings, counters and profiles.")
          @Nullable Path detailsFile,
      @Option(
              names = "--no-check",
              description = "Skips the recount, which takes minutes, and exits with 1.")
          boolean skipsCheck)
      throws IOException, InterruptedException, ExecutionException {
    Summary summary = new Summary(Results.readDirectory(directory));
    PrintWriter output = new PrintWriter(System.out, true, UTF_8);
    summary.printTables(output);
    if (detailsFile != null) {
      summary.writeDetails(detailsFile);
    }
    return !skipsCheck && summary.checkRun(output) ? 0 : 1;
  }

  private static void printSchedule(Schedule schedule) {
    Deployment deployment = schedule.getDeployment();
    long startMs = schedule.getStartMs();
    System.out.printf(
        "Seed %d: %,d events on %d machines in %d s.%n%nSeconds after the start:%n",
        deployment.seed(),
        schedule.getEventCount(),
        deployment.machines().size(),
        (schedule.getEndMs() - startMs) / 1_000);
    for (int index = 0; index < schedule.getPhaseCount(); index++) {
      System.out.printf(
          "%6d  %s%n",
          (schedule.getPhaseStartMs(index) - startMs) / 1_000, schedule.getPhase(index).name());
    }
    System.out.printf("%nBefore the start, set the round trips to the central machines:%n");
    List<Integer> roundTripsMs = schedule.getPlan().roundTripsMs();
    for (int index = 0;
        index < Math.min(roundTripsMs.size(), deployment.getSites().size());
        index++) {
      System.out.printf("  %s: %d ms%n", deployment.getSites().get(index), roundTripsMs.get(index));
    }
    System.out.printf("%nApply these network faults, in seconds after the start:%n");
    for (Schedule.TimedFault fault : schedule.getFaults()) {
      if (fault.fault().kind().isNetworkFault()) {
        System.out.printf(
            "  from %d to %d: %s (%s)%n",
            (fault.startMs() - startMs) / 1_000,
            (fault.endMs() - startMs) / 1_000,
            fault.getDescription(),
            fault.fault().cutsSiteOff()
                ? "from the central machines"
                : "index %d, host %s".formatted(fault.machine().index(), fault.machine().host()));
      }
    }
  }
}
