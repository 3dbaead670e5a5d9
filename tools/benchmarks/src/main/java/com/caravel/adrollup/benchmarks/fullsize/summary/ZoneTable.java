package com.caravel.adrollup.benchmarks.fullsize.summary;

import com.caravel.adrollup.benchmarks.fullsize.plan.Machine;
import com.caravel.adrollup.benchmarks.fullsize.plan.Phase;
import com.caravel.adrollup.benchmarks.fullsize.plan.Schedule;
import com.caravel.adrollup.benchmarks.fullsize.result.Entry;
import com.caravel.adrollup.benchmarks.fullsize.result.Results;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The table of the phases that create statements: their pauses, and the traffic between zones. */
record ZoneTable(Results results) {
  private static final String CROSS_ZONE_BYTES = "rpc_cross_zone_sent_bytes_total";

  void printTo(PrintWriter output) {
    Schedule schedule = results.getSchedule();
    int[] phaseIndexes =
        IntStream.range(0, schedule.getPhaseCount())
            .filter(index -> schedule.getPhase(index).createsStatements())
            .toArray();
    if (phaseIndexes.length == 0) {
      return;
    }
    MarkdownTable table =
        new MarkdownTable(
            "Statements and zones",
            "A client requests a statement at a healthy node, one second after each answer. Bytes between zones include those of reports.",
            List.of(
                "Phase",
                "Statements",
                "Failed requests",
                "Longest time without one, s",
                "Between zones, MB/s",
                "Bytes per event"));
    IntStream.of(phaseIndexes).mapToObj(this::formatPhase).forEach(table::addRow);
    table.printTo(output);
  }

  private List<String> formatPhase(int phaseIndex) {
    Schedule schedule = results.getSchedule();
    Phase phase = schedule.getPhase(phaseIndex);
    long startMs = schedule.getPhaseStartMs(phaseIndex);
    long endMs = schedule.getPhaseEndMs(phaseIndex);
    List<Entry.Statement> requests =
        results
            .getEntries(Entry.Statement.class)
            .filter(request -> request.receivedMs() >= startMs && request.receivedMs() < endMs)
            .toList();
    List<Long> createdMs =
        requests.stream()
            .filter(request -> request.errorCode() == null)
            .map(Entry.Statement::receivedMs)
            .toList();
    long previousMs = startMs;
    long longestMs = 0;
    for (long timeMs : createdMs) {
      longestMs = Math.max(longestMs, timeMs - previousMs);
      previousMs = timeMs;
    }
    double bytesPerSecond =
        Usage.measureInterval(
                results, schedule.getDeployment().getMachines(Machine.Role.CENTRAL), startMs, endMs)
            .getRate(CROSS_ZONE_BYTES);
    return List.of(
        phase.name(),
        String.valueOf(createdMs.size()),
        MarkdownTable.formatLargest(
            requests.stream()
                .map(Entry.Statement::errorCode)
                .filter(Objects::nonNull)
                .collect(Collectors.groupingBy(code -> code, Collectors.counting())),
            4),
        MarkdownTable.formatNumber(Math.max(longestMs, endMs - previousMs) / 1e3),
        MarkdownTable.formatNumber(bytesPerSecond / 1e6),
        phase.eventsPerSecond() == 0
            ? "-"
            : MarkdownTable.formatNumber(bytesPerSecond / phase.eventsPerSecond()));
  }
}
