package com.caravel.adrollup.cli.query;

import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Prints JSON objects as aligned columns. */
public final class TextTable {
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\u202A-\\u202E\\u2066-\\u2069]");

  private TextTable() {}

  /** Prints a header and one line for each element of rows, with the fields of the first one. */
  public static void printRows(JsonNode rows, PrintWriter output) {
    if (rows.isEmpty()) {
      output.println("(no rows)");
      return;
    }
    JsonNode firstRow = rows.get(0);
    ObjectNode header = Json.MAPPER.createObjectNode();
    Map<String, Integer> widthsByColumn = new LinkedHashMap<>();
    firstRow
        .fieldNames()
        .forEachRemaining(
            column -> {
              header.put(column, column);
              widthsByColumn.put(
                  column,
                  rows.valueStream()
                      .mapToInt(row -> formatCell(row.path(column)).length())
                      .reduce(column.length(), Math::max));
            });
    Stream.concat(Stream.of(header), rows.valueStream())
        .forEach(
            row -> {
              StringBuilder line = new StringBuilder();
              widthsByColumn.forEach(
                  (column, width) -> {
                    String cell = formatCell(row.path(column));
                    String padding = " ".repeat(width - cell.length());
                    line.append(firstRow.get(column).isTextual() ? cell + padding : padding + cell)
                        .append("  ");
                  });
              output.append(line.toString().stripTrailing()).append('\n');
            });
    output.flush();
  }

  /** Escapes control characters, so that a value cannot command the terminal. */
  private static String formatCell(JsonNode value) {
    if (value.isFloatingPointNumber()) {
      return String.format(Locale.ROOT, "%.4f", value.doubleValue());
    }
    return value.isNull()
        ? "-"
        : CONTROL_CHARACTER
            .matcher(value.asText())
            .replaceAll(match -> "\\\\u%04x".formatted((int) match.group().charAt(0)));
  }
}
