package com.caravel.adrollup.benchmarks.fullsize.summary;

import com.caravel.adrollup.benchmarks.fullsize.plan.Deployment;
import com.caravel.adrollup.benchmarks.fullsize.plan.Machine;
import com.caravel.adrollup.benchmarks.fullsize.plan.Schedule;
import com.caravel.adrollup.benchmarks.fullsize.result.Entry;
import com.caravel.adrollup.benchmarks.fullsize.result.Results;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints a run's results as Markdown, and checks them. */
public record Summary(Results results) {
  private static final int MAX_PRINTED_DIFFERENCES = 20;

  public void printTables(PrintWriter output) {
    Schedule schedule = results.getSchedule();
    Deployment deployment = schedule.getDeployment();
    output.printf(
        "Release %s, seed %d, from %s: %,d events, %s. Settings: %s. JVM options: site '%s',"
            + " central '%s'.%n%n",
        deployment.release(),
        deployment.seed(),
        Instant.ofEpochMilli(schedule.getStartMs()),
        schedule.getEventCount(),
        Stream.of(Machine.Role.values()).map(this::describeRole).collect(Collectors.joining(", ")),
        deployment.settings(),
        deployment.siteJavaOptions(),
        deployment.centralJavaOptions());
    printIncidents(output);
    new TimeTable(results).printTo(output);
    new LatencyTables(results).printReports(output);
    new ScanTable(results).printTo(output);
    new LatencyTables(results).printIngest(output);
    new ZoneTable(results).printTo(output);
    new MachineTables(results).printFaults(output);
    new MachineTables(results).printLag(output);
    new MachineTables(results).printResources(output);
    output.flush();
  }

  public void writeDetails(Path file) throws IOException {
    try (PrintWriter output = new PrintWriter(Files.newBufferedWriter(file))) {
      new Details(results, output).printPhases();
    }
  }

  /** Recounts the plan's events, and returns whether all answers and the final totals are right. */
  public boolean checkRun(PrintWriter output) throws InterruptedException, ExecutionException {
    List<AnswerCheck> checks = new Recount(results).checkAnswers();
    List<String> differences = new ArrayList<>();
    checks.forEach(check -> check.getDifference().ifPresent(differences::add));
    long finalCount = checks.stream().filter(AnswerCheck::isFinal).count();
    if (finalCount < Entry.Answer.FINAL_COUNT) {
      differences.add("Only %d of the final answers were recorded".formatted(finalCount));
    }
    output.printf(
        "## Check%n%nAnswers under load, by method: %s. Final answers: %d, over %,d events.%n%n",
        checks.stream()
            .filter(check -> !check.isFinal())
            .collect(
                Collectors.groupingBy(AnswerCheck::getMethod, TreeMap::new, Collectors.counting())),
        finalCount,
        results.getSchedule().getEventCount());
    differences.stream()
        .limit(MAX_PRINTED_DIFFERENCES)
        .forEach(text -> output.println("- " + text));
    output.println(
        differences.isEmpty()
            ? "No answer was wrong, and the totals are exact."
            : "%n**FAILED:** %d differences.".formatted(differences.size()));
    output.flush();
    return differences.isEmpty();
  }

  private String describeRole(Machine.Role role) {
    List<Machine> machines = results.getSchedule().getDeployment().getMachines(role);
    return "%d %s machines with %d cores"
        .formatted(
            machines.size(),
            role.getLabel(),
            machines.stream()
                .flatMap(machine -> results.getEntries(machine, Entry.Header.class))
                .mapToInt(Entry.Header::coreCount)
                .sum());
  }

  private void printIncidents(PrintWriter output) {
    List<String> unfinishedNames = new ArrayList<>();
    for (Machine machine : results.getSchedule().getDeployment().machines()) {
      for (Entry.Crash crash : results.getEntries(machine, Entry.Crash.class).toList()) {
        output.printf(
            "**%s exited with code %d at second %d.**%n%n",
            machine.name(),
            crash.exitCode(),
            (crash.timeMs() - results.getSchedule().getStartMs()) / 1_000);
      }
      Optional<Entry.End> end = results.getEntries(machine, Entry.End.class).findAny();
      if (end.isEmpty()) {
        unfinishedNames.add(machine.name());
      } else if (end.get().droppedEntryCount() > 0) {
        output.printf(
            "%s omitted %d sampled answers, warnings or profiles, to limit its file's size.%n%n",
            machine.name(), end.get().droppedEntryCount());
      }
    }
    if (!unfinishedNames.isEmpty()) {
      output.printf(
          "**Missing or incomplete results:** %s%n%n", String.join(", ", unfinishedNames));
    }
  }
}
