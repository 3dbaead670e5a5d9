package com.caravel.adrollup.benchmarks.compare;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.workload.reference.RowComparison;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Prints measurements side by side, with the ratios of the first one to each of the others. */
record ComparisonTable(List<Measurement> measurements) {
  void printFigures(PrintWriter output) {
    output.println("Latencies are in ms, scans in millions of rows per CPU second.");
    output.println(
        measurements.stream()
            .map(Measurement::version)
            .collect(Collectors.joining(" | ", "figure | ", " | first / each other")));
    measurements
        .getFirst()
        .figures()
        .forEach(
            (label, firstValue) -> {
              double[] values =
                  measurements.stream()
                      .mapToDouble(other -> other.figures().getOrDefault(label, Double.NaN))
                      .toArray();
              output.printf("%-22s", label);
              Arrays.stream(values).forEach(value -> output.printf(" %8.1f", value));
              Arrays.stream(values)
                  .skip(1)
                  .forEach(
                      value ->
                          output.printf(
                              " %7s",
                              value > 0 && Double.isFinite(value)
                                  ? "%.2fx".formatted(firstValue / value)
                                  : "-"));
              output.println();
            });
  }

  /** Compares the first system's answers with each other's, and returns whether all are equal. */
  boolean compareAnswers(PrintWriter output) throws IOException {
    boolean areEqual = true;
    for (Measurement other : measurements.subList(1, measurements.size())) {
      int comparedCount = 0;
      List<String> differences = new ArrayList<>();
      for (Map.Entry<String, String> answer : measurements.getFirst().answers().entrySet()) {
        String otherRows = other.answers().get(answer.getKey());
        if (otherRows != null) {
          comparedCount++;
          RowComparison.findDifference(
                  Json.MAPPER.readTree(otherRows), Json.MAPPER.readTree(answer.getValue()))
              .ifPresent(text -> differences.add(text + " request=" + answer.getKey()));
        }
      }
      differences.stream().limit(3).forEach(output::println);
      output.printf(
          "%s: %d answers compared, %d differ%n",
          other.version(), comparedCount, differences.size());
      areEqual &= differences.isEmpty();
    }
    return areEqual;
  }
}
