package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.cli.query.TextTable;
import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** A table with one column for each configuration, and its rows in order of first use. */
final class ResultTable {
  private static final String LABEL_COLUMN = "";

  private final Map<String, ObjectNode> rowsByLabel = new LinkedHashMap<>();
  private final Map<String, Double> firstRatesPerShard = new HashMap<>();

  /** The figures of one configuration. */
  final class Column {
    private final String name;
    private final int shardCount;

    private Column(String name, int shardCount) {
      this.name = name;
      this.shardCount = shardCount;
    }

    void printProgress(String message) {
      System.err.printf("%tT %s %s%n", System.currentTimeMillis(), name, message);
    }

    /** Also prints the value to standard error, as progress. */
    void addValue(String label, double value) {
      String text = String.format(Locale.ROOT, value >= 100 ? "%,.0f" : "%.2f", value);
      printProgress(label + ": " + text);
      rowsByLabel
          .computeIfAbsent(label, _ -> Json.MAPPER.createObjectNode().put(LABEL_COLUMN, label))
          .put(name, text);
    }

    /** Adds rate, and its ratio to the first column's rate times the ratio of shard counts. */
    void addThroughput(String label, double rate) {
      double firstRate = firstRatesPerShard.computeIfAbsent(label, _ -> rate / shardCount);
      addValue(label, rate);
      addValue(label + ", % of linear", 100 * rate / shardCount / firstRate);
    }
  }

  /** Summarizes the increase of one counter on each node. */
  static DoubleSummaryStatistics summarizeIncrease(double[] before, double[] after) {
    return IntStream.range(0, after.length)
        .mapToDouble(node -> after[node] - before[node])
        .summaryStatistics();
  }

  Column addColumn(String name, int shardCount) {
    return new Column(name, shardCount);
  }

  void printRows(PrintWriter output) {
    TextTable.printRows(Json.MAPPER.createArrayNode().addAll(rowsByLabel.values()), output);
  }
}
