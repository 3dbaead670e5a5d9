package com.caravel.adrollup.benchmarks.fullsize.summary;

import com.caravel.adrollup.benchmarks.fullsize.plan.EventStream;
import com.caravel.adrollup.benchmarks.fullsize.plan.Machine;
import com.caravel.adrollup.benchmarks.fullsize.plan.Phase;
import com.caravel.adrollup.benchmarks.fullsize.plan.Schedule;
import com.caravel.adrollup.benchmarks.fullsize.result.Entry;
import com.caravel.adrollup.benchmarks.fullsize.result.Histogram;
import com.caravel.adrollup.benchmarks.fullsize.result.Results;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The table of where the time went: each phase's duration, limit, tail and the tail's cause. */
final class TimeTable {
  private static final int NAMED_MACHINE_COUNT = 3;

  private final Results results;
  private final Schedule schedule;
  private final List<Machine> replicas;
  private final MarkdownTable table =
      new MarkdownTable(
          "Where the time went",
          "Machines' states are averages up to the 90% time. Sending is part of computing. \"inf\""
              + " is a machine that had not finished by the end, or a report without an answer.",
          List.of(
              "Phase",
              "Took",
              "Limit",
              "Half / 90% / last",
              "Central machines",
              "Site machines",
              "Why the last were last"));

  TimeTable(Results results) {
    this.results = results;
    schedule = results.getSchedule();
    replicas = schedule.getDeployment().getMachines(Machine.Role.CENTRAL);
  }

  void printTo(PrintWriter output) {
    for (int phaseIndex = 0; phaseIndex < schedule.getPhaseCount(); phaseIndex++) {
      for (EventStream stream : schedule.getStreams()) {
        if (stream.phaseIndex() == phaseIndex && stream.isBulk()) {
          addBulkRows(stream);
        }
      }
      addReportRow(phaseIndex);
    }
    table.printTo(output);
  }

  private void addBulkRows(EventStream stream) {
    Map<Machine, Double> acknowledgedMs = new HashMap<>();
    Map<String, Double> acknowledgedMsBySite = new HashMap<>();
    for (Machine machine : stream.sites().stream().flatMap(List::stream).toList()) {
      double timeMs =
          results
              .getEntries(machine, Entry.Progress.class)
              .filter(progress -> progress.streamIndex() == stream.index())
              .filter(progress -> progress.endBatchIndex() == Entry.Progress.COMPLETE)
              .mapToDouble(progress -> (double) progress.timeMs())
              .min()
              .orElse(Double.POSITIVE_INFINITY);
      acknowledgedMs.put(machine, timeMs);
      acknowledgedMsBySite.merge(machine.site(), timeMs, Math::max);
    }
    Phase phase = schedule.getPhase(stream.phaseIndex());
    OptionalLong cutEndMs =
        schedule.getFaults().stream()
            .filter(fault -> fault.phaseIndex() == stream.phaseIndex())
            .filter(fault -> fault.fault().cutsSiteOff())
            .mapToLong(Schedule.TimedFault::endMs)
            .max();
    // After a cut, the replay ends when the live events of the cut have arrived too.
    cutEndMs.ifPresent(
        endMs -> acknowledgedMsBySite.replaceAll((_, timeMs) -> Math.max(timeMs, (double) endMs)));
    String name = "%s: %,d events".formatted(phase.name(), stream.getEventCount());
    addCompletionRow(
        name + ", until acknowledged",
        cutEndMs.isPresent() ? "" : phase.limit(),
        stream.startMs(),
        acknowledgedMs);
    addCompletionRow(
        name + (cutEndMs.isPresent() ? ", from the cut's end until visible" : ", until visible"),
        cutEndMs.isPresent() ? phase.limit() : "",
        cutEndMs.orElse(stream.startMs()),
        replicas.stream()
            .collect(
                Collectors.toMap(
                    replica -> replica, replica -> findVisibleMs(replica, acknowledgedMsBySite))));
  }

  /** Returns the first sample's time at which each site's watermark had reached its time. */
  private double findVisibleMs(Machine replica, Map<String, Double> timesBySite) {
    return results
        .getEntries(replica, Entry.Sample.class)
        .filter(
            sample ->
                timesBySite.entrySet().stream()
                    .allMatch(
                        site ->
                            sample.timeMs()
                                    - 1e3 * sample.getGauge(Entry.Sample.LAG_PREFIX + site.getKey())
                                >= site.getValue()))
        .mapToDouble(sample -> (double) sample.timeMs())
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private void addCompletionRow(
      String name, String limit, long startMs, Map<Machine, Double> endsMs) {
    List<Map.Entry<Machine, Double>> sorted =
        endsMs.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList();
    List<Double> percentilesMs =
        IntStream.of(50, 90, 100)
            .mapToObj(
                percent -> sorted.get(Math.ceilDiv(percent * sorted.size(), 100) - 1).getValue())
            .toList();
    List<String> seconds =
        percentilesMs.stream()
            .map(timeMs -> MarkdownTable.formatNumber((timeMs - startMs) / 1e3))
            .toList();
    long mostEndMs = percentilesMs.get(1).longValue();
    table.addRow(
        List.of(
            name,
            seconds.getLast() + " s",
            limit,
            "%s s, over %s machines"
                .formatted(
                    String.join(" / ", seconds), sorted.getFirst().getKey().getRole().getLabel()),
            describeRole(Machine.Role.CENTRAL, startMs, mostEndMs),
            describeRole(Machine.Role.SITE, startMs, mostEndMs),
            sorted.reversed().stream()
                .limit(NAMED_MACHINE_COUNT)
                .map(
                    entry -> describeMachine(entry.getKey(), startMs, entry.getValue().longValue()))
                .collect(Collectors.joining("; "))));
  }

  private void addReportRow(int phaseIndex) {
    PhaseReports reports = new PhaseReports(results, phaseIndex);
    Histogram latencies = reports.getLatencies(_ -> true);
    if (latencies.getCount() == 0) {
      return;
    }
    Phase phase = schedule.getPhase(phaseIndex);
    long startMs = schedule.getPhaseStartMs(phaseIndex);
    long endMs = schedule.getPhaseEndMs(phaseIndex);
    List<Entry.SlowReport> slowest = reports.listSlowest();
    table.addRow(
        List.of(
            "%s: %s events/s, %s reports/s"
                .formatted(
                    phase.name(),
                    MarkdownTable.formatNumber(phase.eventsPerSecond()),
                    MarkdownTable.formatNumber(phase.reportsPerSecond())),
            "p50 / p99 %s ms; %s missed"
                .formatted(
                    MarkdownTable.formatPercentiles(latencies, 50, 99),
                    reports.formatMissShare(_ -> true)),
            phase.bulk() == null ? phase.limit() : "",
            MarkdownTable.formatPercentiles(latencies, 50, 90, 100) + " ms",
            describeRole(Machine.Role.CENTRAL, startMs, endMs),
            describeRole(Machine.Role.SITE, startMs, endMs),
            "Of the slowest %d at healthy nodes: %s; coordinators %s"
                .formatted(
                    slowest.size(),
                    formatFrequent(slowest, report -> report.category().getLabel()),
                    formatFrequent(slowest, Entry.SlowReport::coordinator))));
  }

  private static String formatFrequent(
      List<Entry.SlowReport> reports, Function<Entry.SlowReport, String> classifier) {
    return MarkdownTable.formatLargest(
        reports.stream().collect(Collectors.groupingBy(classifier, Collectors.counting())),
        NAMED_MACHINE_COUNT);
  }

  private String describeRole(Machine.Role role, long fromMs, long toMs) {
    return Usage.measureInterval(results, schedule.getDeployment().getMachines(role), fromMs, toMs)
        .describeCpuStates();
  }

  private String describeMachine(Machine machine, long fromMs, long toMs) {
    Usage usage = Usage.measureInterval(results, List.of(machine), fromMs, toMs);
    if (usage.rates().isEmpty()) {
      return machine.name() + " (no samples)";
    }
    return "%s (%s; %s%s)"
        .formatted(
            machine.name(),
            usage.describeCpuStates(),
            "busiest threads "
                + MarkdownTable.formatLargest(usage.getCoresByName(Entry.Sample.THREAD_PREFIX), 2),
            schedule.isHealthy(machine, fromMs, toMs) ? "" : "; an injected fault");
  }
}
