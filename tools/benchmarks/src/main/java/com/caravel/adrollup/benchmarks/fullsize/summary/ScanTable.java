package com.caravel.adrollup.benchmarks.fullsize.summary;

import com.caravel.adrollup.benchmarks.fullsize.plan.Machine;
import com.caravel.adrollup.benchmarks.fullsize.plan.Schedule;
import com.caravel.adrollup.benchmarks.fullsize.result.Entry;
import com.caravel.adrollup.benchmarks.fullsize.result.Results;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The table of what the reports of each phase read, and of the serving tables that existed. */
record ScanTable(Results results) {
  void printTo(PrintWriter output) {
    MarkdownTable table =
        new MarkdownTable(
            "Rows and serving tables",
            "Rows are means of the answers. The last columns are sums over the central nodes, at"
                + " the phase's end.",
            List.of(
                "Phase",
                "Answers that read tables",
                "Raw rows",
                "Rollup rows",
                "Table rows",
                "Restarts/s",
                "Tables",
                "Pending",
                "Tables' GB"));
    Schedule schedule = results.getSchedule();
    List<Machine> machines = schedule.getDeployment().getMachines(Machine.Role.CENTRAL);
    for (int phaseIndex = 0; phaseIndex < schedule.getPhaseCount(); phaseIndex++) {
      long startMs = schedule.getPhaseStartMs(phaseIndex);
      long endMs = schedule.getPhaseEndMs(phaseIndex);
      List<String> cells = new ArrayList<>(List.of(schedule.getPhase(phaseIndex).name()));
      cells.addAll(formatScans(new PhaseReports(results, phaseIndex)));
      Stream.of(
              Usage.measureInterval(results, machines, startMs, endMs)
                  .getRate("serving_restarts_total"),
              sumLastGauges(machines, startMs, endMs, "serving_tables"),
              sumLastGauges(machines, startMs, endMs, "serving_pending_builds"),
              sumLastGauges(machines, startMs, endMs, "serving_bytes") / 1e9)
          .forEach(value -> cells.add(MarkdownTable.formatNumber(value)));
      table.addRow(cells);
    }
    table.printTo(output);
  }

  private static List<String> formatScans(PhaseReports reports) {
    double answerCount = (double) reports.countReports(category -> category.outcome().hasRows());
    Map<String, Long> counts =
        MarkdownTable.mergeCounts(reports.getEntries().map(Entry.Reports::scanCounts));
    return Stream.concat(
            Stream.of(
                MarkdownTable.formatPercent(
                    (double) counts.getOrDefault(Entry.Reports.TABLE_READERS, 0L), answerCount)),
            Stream.of("raw", "rollup", "serving")
                .map(kind -> counts.getOrDefault(kind + "_rows_scanned", 0L) / answerCount)
                .map(MarkdownTable::formatNumber))
        .toList();
  }

  private double sumLastGauges(List<Machine> machines, long fromMs, long toMs, String name) {
    return machines.stream()
        .flatMap(
            machine ->
                results
                    .getSamples(machine, fromMs, toMs)
                    .flatMap(sample -> Stream.ofNullable(sample.gauges()))
                    .reduce((_, later) -> later)
                    .stream())
        .mapToDouble(gauges -> gauges.getOrDefault(name, 0.0))
        .sum();
  }
}
