package com.caravel.adrollup.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntFunction;

/** Prints JSON values as aligned columns. It keeps only the text of each cell. */
public final class TextTable {
  private static final int BUFFER_CHARS = 1 << 16;

  private final List<String[]> lines = new ArrayList<>();
  private final int[] widths;
  private final boolean[] isLeftAligned;

  TextTable(List<String> columnNames) {
    widths = new int[columnNames.size()];
    isLeftAligned = new boolean[widths.length];
    addLine(column -> escapeText(columnNames.get(column)));
  }

  /** Prints a header and one line for each element of rows, with the fields of the first one. */
  public static void printRows(JsonNode rows, PrintWriter output) {
    List<String> columnNames = rows.path(0).propertyStream().map(Map.Entry::getKey).toList();
    TextTable table = new TextTable(columnNames);
    for (JsonNode row : rows) {
      table.addRow(column -> row.path(columnNames.get(column)));
    }
    table.printLines(output);
  }

  /** Adds a row whose cells are read by column index. A column with any text is left-aligned. */
  void addRow(IntFunction<JsonNode> cellReader) {
    addLine(
        column -> {
          JsonNode value = cellReader.apply(column);
          isLeftAligned[column] |= value.isTextual();
          return formatCell(value);
        });
  }

  void printLines(PrintWriter output) {
    if (lines.size() == 1) {
      output.println("(no rows)");
      return;
    }
    StringBuilder text = new StringBuilder();
    for (String[] cells : lines) {
      int lineStart = text.length();
      for (int column = 0; column < cells.length; column++) {
        int padding = widths[column] - cells[column].length();
        text.repeat(' ', isLeftAligned[column] ? 0 : padding)
            .append(cells[column])
            .repeat(' ', 2 + (isLeftAligned[column] ? padding : 0));
      }
      int lineEnd = text.length();
      while (lineEnd > lineStart && text.charAt(lineEnd - 1) == ' ') {
        lineEnd--;
      }
      text.setLength(lineEnd);
      text.append('\n');
      if (text.length() >= BUFFER_CHARS) {
        output.append(text);
        text.setLength(0);
      }
    }
    output.append(text).flush();
  }

  private void addLine(IntFunction<String> textReader) {
    String[] cells = new String[widths.length];
    for (int column = 0; column < cells.length; column++) {
      cells[column] = textReader.apply(column);
      widths[column] = Math.max(widths[column], cells[column].length());
    }
    lines.add(cells);
  }

  private static String formatCell(JsonNode value) {
    if (value.isFloatingPointNumber()) {
      return String.format(Locale.ROOT, "%.4f", value.doubleValue());
    }
    return value.isNull() ? "-" : escapeText(value.asText());
  }

  /** Escapes control characters, so that a value cannot command the terminal. */
  private static String escapeText(String text) {
    int index = 0;
    while (index < text.length() && !isControl(text.charAt(index))) {
      index++;
    }
    if (index == text.length()) {
      return text;
    }
    StringBuilder escaped = new StringBuilder();
    text.chars()
        .forEach(
            code ->
                escaped.append(
                    isControl(code) ? "\\u%04x".formatted(code) : String.valueOf((char) code)));
    return escaped.toString();
  }

  /** Includes the characters that change the direction of text. */
  private static boolean isControl(int code) {
    return Character.isISOControl(code)
        || (code >= 0x202A && code <= 0x202E)
        || (code >= 0x2066 && code <= 0x2069);
  }
}
