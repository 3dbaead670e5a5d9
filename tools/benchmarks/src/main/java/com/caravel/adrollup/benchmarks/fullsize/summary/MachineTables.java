package com.caravel.adrollup.benchmarks.fullsize.summary;

import com.caravel.adrollup.benchmarks.fullsize.plan.EventStream;
import com.caravel.adrollup.benchmarks.fullsize.plan.Machine;
import com.caravel.adrollup.benchmarks.fullsize.plan.Schedule;
import com.caravel.adrollup.benchmarks.fullsize.result.Entry;
import com.caravel.adrollup.benchmarks.fullsize.result.Results;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The tables of what machines did: resources, replicas' lag and recovery from faults. */
record MachineTables(Results results) {
  static final double MAX_CURRENT_LAG_SECONDS = 5;
  private static final int THREAD_GROUP_COUNT = 9;

  void printResources(PrintWriter output) {
    MarkdownTable table =
        new MarkdownTable(
            "Resources",
            "Sums over the machines of a role, for the whole phase. CPU per event divides all of"
                + " the nodes' time, reports included, by the phase's events.",
            List.of(
                "Phase",
                "Role",
                "Machines",
                "Stolen %, median / max",
                "Nodes' cores",
                "Drivers' cores",
                "CPU µs per event",
                "Sent MB/s, all / RPC",
                "Disk MB/s, read / written",
                "Cores by thread group"));
    for (int phaseIndex = 0; phaseIndex < results.getSchedule().getPhaseCount(); phaseIndex++) {
      for (Machine.Role role : Machine.Role.values()) {
        addResourceRow(table, phaseIndex, role);
      }
    }
    table.printTo(output);
  }

  void printLag(PrintWriter output) {
    Schedule schedule = results.getSchedule();
    MarkdownTable table =
        new MarkdownTable(
            "Replicas' lag",
            "The age in seconds of each replica's oldest watermark, sampled every 2 s.",
            List.of(
                "Phase",
                "Median replica, max / last",
                "Replicas whose max was over 5 s above that, max / last"));
    for (int phaseIndex = 0; phaseIndex < schedule.getPhaseCount(); phaseIndex++) {
      List<Lag> lags = new ArrayList<>();
      for (Machine replica : schedule.getDeployment().getMachines(Machine.Role.CENTRAL)) {
        measureLag(
                replica, schedule.getPhaseStartMs(phaseIndex), schedule.getPhaseEndMs(phaseIndex))
            .ifPresent(lags::add);
      }
      if (!lags.isEmpty()) {
        lags.sort(Comparator.comparingDouble(Lag::maxSeconds).reversed());
        Lag median = lags.get(lags.size() / 2);
        table.addRow(
            List.of(
                schedule.getPhase(phaseIndex).name(),
                median.formatValues(),
                lags.stream()
                    .filter(lag -> lag.maxSeconds() > median.maxSeconds() + MAX_CURRENT_LAG_SECONDS)
                    .map(lag -> lag.replica().name() + " " + lag.formatValues())
                    .collect(Collectors.joining(", "))));
      }
    }
    table.printTo(output);
  }

  void printFaults(PrintWriter output) {
    MarkdownTable table =
        new MarkdownTable(
            "Faults",
            "A node is current once it is ready and lacks no batch of its group, or has no watermark"
                + " older than 5 s. Network faults show the plan's times.",
            List.of(
                "Phase",
                "Fault",
                "Lasted, s",
                "Achieved factor",
                "Largest lag, s",
                "Current after its end, s"));
    for (Schedule.TimedFault fault : results.getSchedule().getFaults()) {
      Optional<Entry.AppliedFault> applied =
          results
              .getEntries(fault.machine(), Entry.AppliedFault.class)
              .filter(entry -> entry.phaseIndex() == fault.phaseIndex())
              .filter(entry -> entry.kind() == fault.fault().kind())
              .filter(entry -> entry.startMs() >= fault.startMs())
              .findFirst();
      if (!fault.fault().cutsSiteOff()
          && (applied.isPresent() || fault.fault().kind().isNetworkFault())) {
        table.addRow(formatFault(fault, applied));
      }
    }
    table.printTo(output);
  }

  private record Lag(Machine replica, double maxSeconds, double lastSeconds) {
    String formatValues() {
      return MarkdownTable.formatNumber(maxSeconds)
          + " / "
          + MarkdownTable.formatNumber(lastSeconds);
    }
  }

  private Optional<Lag> measureLag(Machine replica, long fromMs, long toMs) {
    List<Double> lags =
        results
            .getSamples(replica, fromMs, toMs)
            .map(Entry.Sample::getMaxLag)
            .filter(lag -> !lag.isNaN())
            .toList();
    return lags.isEmpty()
        ? Optional.empty()
        : Optional.of(new Lag(replica, Collections.max(lags), lags.getLast()));
  }

  private List<String> formatFault(
      Schedule.TimedFault fault, Optional<Entry.AppliedFault> applied) {
    long endMs = applied.map(Entry.AppliedFault::endMs).orElse(fault.endMs());
    double currentMs =
        results
            .getEntries(fault.machine(), Entry.Sample.class)
            .filter(sample -> sample.timeMs() >= endMs && isCurrent(sample))
            .mapToDouble(sample -> (double) sample.timeMs())
            .min()
            .orElse(Double.POSITIVE_INFINITY);
    return List.of(
        results.getSchedule().getPhase(fault.phaseIndex()).name(),
        fault.getDescription(),
        MarkdownTable.formatNumber((endMs - fault.startMs()) / 1e3),
        MarkdownTable.formatNumber(
            applied.map(Entry.AppliedFault::factor).filter(value -> value > 0).orElse(Double.NaN)),
        MarkdownTable.formatNumber(
            measureLag(fault.machine(), fault.startMs(), (long) currentMs)
                .map(Lag::maxSeconds)
                .orElse(Double.NaN)),
        MarkdownTable.formatNumber((currentMs - endMs) / 1e3));
  }

  /** A gauge that a node lacks is NaN, which is greater than nothing. */
  private static boolean isCurrent(Entry.Sample sample) {
    boolean isBehind =
        sample.getGauge("log_missing_batches") > 0 || sample.getMaxLag() > MAX_CURRENT_LAG_SECONDS;
    return sample.getGauge("ready") > 0 && !isBehind;
  }

  private void addResourceRow(MarkdownTable table, int phaseIndex, Machine.Role role) {
    Schedule schedule = results.getSchedule();
    long startMs = schedule.getPhaseStartMs(phaseIndex);
    long endMs = schedule.getPhaseEndMs(phaseIndex);
    List<Machine> machines = schedule.getDeployment().getMachines(role);
    double[] stolenPercents =
        machines.stream()
            .map(machine -> Usage.measureInterval(results, List.of(machine), startMs, endMs))
            .mapToDouble(usage -> usage.getCpuPercent("stolen"))
            .filter(Double::isFinite)
            .sorted()
            .toArray();
    if (stolenPercents.length == 0) {
      return;
    }
    Usage usage = Usage.measureInterval(results, machines, startMs, endMs);
    double eventsPerSecond =
        schedule.getStreams().stream()
                .filter(stream -> stream.phaseIndex() == phaseIndex)
                .mapToLong(EventStream::getEventCount)
                .sum()
            / schedule.getPhase(phaseIndex).seconds();
    double nodeCores = usage.getCores(Entry.Sample.NODE_CPU_MS);
    table.addRow(
        List.of(
            schedule.getPhase(phaseIndex).name(),
            role.getLabel(),
            usage.describeCpuStates(),
            "%.0f / %.0f"
                .formatted(
                    stolenPercents[stolenPercents.length / 2],
                    stolenPercents[stolenPercents.length - 1]),
            MarkdownTable.formatNumber(nodeCores),
            MarkdownTable.formatNumber(usage.getCores(Entry.Sample.DRIVER_CPU_MS)),
            eventsPerSecond == 0 || nodeCores == 0
                ? "-"
                : MarkdownTable.formatNumber(nodeCores * 1e6 / eventsPerSecond),
            formatMegabytes(usage, Entry.Sample.NETWORK_SENT_BYTES, "rpc_sent_bytes_total"),
            formatMegabytes(usage, Entry.Sample.DISK_READ_BYTES, Entry.Sample.DISK_WRITTEN_BYTES),
            MarkdownTable.formatLargest(
                usage.getCoresByName(Entry.Sample.THREAD_PREFIX), THREAD_GROUP_COUNT)));
  }

  private static String formatMegabytes(Usage usage, String... names) {
    return Stream.of(names)
        .map(name -> MarkdownTable.formatNumber(usage.getRate(name) / 1e6))
        .collect(Collectors.joining(" / "));
  }
}
