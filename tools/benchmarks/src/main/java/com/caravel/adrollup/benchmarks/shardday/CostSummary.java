package com.caravel.adrollup.benchmarks.shardday;

import com.caravel.adrollup.benchmarks.shardday.QueryRunner.Measurement;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Prints the costs of each query class, and the cores that a shard needs for the mix. */
record CostSummary(List<Measurement> dashboards, List<Measurement> adHoc, int shardCount) {
  private static final double DASHBOARDS_PER_SECOND = 425;
  private static final double AD_HOC_PER_SECOND = 75;

  void printSummary() {
    System.out.printf(
        "%-18s %6s %6s | %-35s | %-17s | %s%n",
        "Per shard",
        "count",
        "failed",
        "CPU s: mean (merge), p50, p99",
        "wall s: p50, p99",
        "mean rows, MB");
    printClass("dashboard", dashboards);
    printClass("ad hoc", adHoc);
    List<Measurement> cheapest =
        adHoc.stream()
            .sorted(
                Comparator.comparing((Measurement run) -> run.failure() != null)
                    .thenComparingDouble(Measurement::cpuSeconds))
            .limit(adHoc.size() - adHoc.size() / 100L)
            .toList();
    printRow("ad hoc, 99%", cheapest);
    double dashboardCores =
        DASHBOARDS_PER_SECOND * computeMean(dashboards, Measurement::cpuSeconds);
    double adHocCores = AD_HOC_PER_SECOND * computeMean(cheapest, Measurement::cpuSeconds);
    System.out.printf(
        "Cores per shard at 500 queries/s, without the most expensive 1%% of ad hoc queries: %s%.1f (dashboards %.1f, ad hoc %.1f)%n",
        countFailures(dashboards) + countFailures(cheapest) > 0 ? "at least " : "",
        dashboardCores + adHocCores,
        dashboardCores,
        adHocCores);
  }

  private void printClass(String name, List<Measurement> runs) {
    printRow(name, runs);
    printRow(
        "  large advertiser",
        runs.stream().filter(run -> run.query().isLargeAdvertiser()).toList());
    printRow("  others", runs.stream().filter(run -> !run.query().isLargeAdvertiser()).toList());
  }

  private void printRow(String name, List<Measurement> runs) {
    System.out.printf(
        "%-18s %6d %6d | %8.4f (%6.4f) %8.4f %8.3f | %8.4f %8.3f | %.0f, %.1f%n",
        name,
        runs.size(),
        countFailures(runs),
        computeMean(runs, Measurement::cpuSeconds),
        computeMean(runs, Measurement::mergeCpuSeconds),
        findQuantile(runs, Measurement::cpuSeconds, 0.5),
        findQuantile(runs, Measurement::cpuSeconds, 0.99),
        findQuantile(runs, Measurement::wallSeconds, 0.5),
        findQuantile(runs, Measurement::wallSeconds, 0.99),
        computeMean(runs, run -> (double) run.stats().getTotalRowCount() / shardCount),
        computeMean(runs, run -> run.stats().byteCount() / 1e6 / shardCount));
  }

  private static long countFailures(List<Measurement> runs) {
    return runs.stream().filter(run -> run.failure() != null).count();
  }

  private static double computeMean(List<Measurement> runs, ToDoubleFunction<Measurement> value) {
    return runs.stream().mapToDouble(value).average().orElse(0);
  }

  static <T> double findQuantile(List<T> runs, ToDoubleFunction<T> value, double quantile) {
    return runs.stream()
        .mapToDouble(value)
        .sorted()
        .limit((long) Math.ceil(quantile * runs.size()))
        .max()
        .orElse(0);
  }
}
