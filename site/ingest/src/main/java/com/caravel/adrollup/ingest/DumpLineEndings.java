package com.caravel.adrollup.ingest;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides which line breaks of one {@link Quoting#DUMP} text end a row. MySQL escapes only the
 * first character of its line ending, so any other line break can be text, or the ending of a row
 * from another source.
 */
final class DumpLineEndings {
  /** The number of characters after a line break that {@link #getEndingLength} reads. */
  static final int LOOKAHEAD_CHARS = 8192;

  private static final Pattern ESCAPE =
      Pattern.compile("\\\\[\\\\\r\n" + CsvHeader.DELIMITERS + "]");

  private final LineEnding statedEnding;
  private final CsvHeader header;
  private final String mainEnding;

  /**
   * Whether the text escapes mainEnding as only MySQL does, which leaves other breaks in values.
   */
  private final boolean hasMysqlEscape;

  private boolean isPreviousRowAmbiguous;

  /** Set before the first of these rows is resolved, since the text is split ahead of its rows. */
  private boolean hasConsecutiveCrlfRows;

  /** Determines the line ending from prefix, the start of the text, unless it is stated. */
  DumpLineEndings(String prefix, CsvHeader header, LineEnding statedEnding) {
    this.statedEnding = statedEnding;
    this.header = header;
    mainEnding =
        switch (statedEnding) {
          case LF, ANY -> "\n";
          case CRLF -> "\r\n";
          case UNSPECIFIED -> findMainEnding(maskEscapes(prefix), header);
        };
    String escapedEnding = "\\" + mainEnding.charAt(0);
    hasMysqlEscape =
        ESCAPE.matcher(prefix).results().anyMatch(match -> match.group().equals(escapedEnding));
  }

  /** Returns text without the delimiters and line breaks that belong to values. */
  static String maskEscapes(String text) {
    return ESCAPE.matcher(text).replaceAll("__");
  }

  static boolean isLineBreak(char character) {
    return character == '\n' || character == '\r';
  }

  /** Returns LF if one without a CR follows a whole data row, and precedes another or the end. */
  private static String findMainEnding(String maskedPrefix, CsvHeader header) {
    String[] parts = maskedPrefix.split("\r\n|\r|\n", header.line() + 1);
    String rows = parts[parts.length - 1];
    String[] lines = rows.split("\n", -1);
    for (int index = 1; index < lines.length; index++) {
      if (!lines[index - 1].endsWith("\r")
          && hasAllCells(lines[index - 1], header)
          && (hasAllCells(lines[index], header)
              || (index == lines.length - 1 && lines[index].isEmpty()))) {
        return "\n";
      }
    }
    if (rows.contains("\r\n")) {
      return "\r\n";
    }
    return lines.length == 1 && rows.contains("\r") ? "\r" : "\n";
  }

  private static boolean hasAllCells(String line, CsvHeader header) {
    return line.split(Pattern.quote(header.separator()), -1).length >= header.columns().size();
  }

  /**
   * Returns the length of the row ending at position, or 0 if the line break there is in a cell.
   *
   * @param text has LOOKAHEAD_CHARS after position, unless the input ends earlier
   * @param rowIndex the index of the current row, which counts title and header rows
   */
  int getEndingLength(String text, int position, long rowIndex, int cellIndex) {
    if (mainEnding.equals("\n") && text.startsWith("\r\n", position)) {
      hasConsecutiveCrlfRows |= endsWithCrlf(text, position + 2);
    }
    boolean isEnding =
        text.startsWith(mainEnding, position)
            || rowIndex < header.line()
            || statedEnding == LineEnding.ANY
            || (statedEnding == LineEnding.UNSPECIFIED
                && cellIndex >= header.columns().size() - 1
                && startsRowOrEnd(text, position + 1));
    if (!isEnding) {
      return 0;
    }
    return text.startsWith("\r\n", position) ? 2 : 1;
  }

  /** Returns whether the first unescaped LF from rowStart follows an unescaped CR. */
  private static boolean endsWithCrlf(String text, int rowStart) {
    int position = rowStart;
    while (position < text.length() && text.charAt(position) != '\n') {
      if (text.startsWith("\r\n", position)) {
        return true;
      }
      position += text.charAt(position) == '\\' ? 2 : 1;
    }
    return false;
  }

  /** Returns whether all cells of a row, or the end of the input, precede the next mainEnding. */
  private boolean startsRowOrEnd(String text, int start) {
    int end = Math.min(text.length(), start + LOOKAHEAD_CHARS - 1);
    int cellCount = 1;
    for (int position = start; position < end; position++) {
      if (text.startsWith(mainEnding, position)) {
        return false;
      }
      if (text.startsWith(header.separator(), position)) {
        cellCount++;
      } else if (text.charAt(position) == '\\') {
        position++;
      }
      if (cellCount >= header.columns().size()) {
        return true;
      }
    }
    return end - start < LOOKAHEAD_CHARS - 1 && text.substring(start, end).isBlank();
  }

  /**
   * Removes the line breaks around row unless they are text.
   *
   * @return a rejection if a stored value depends on whether a line break is text, or else null
   */
  @Nullable Rejection resolveLineBreaks(CsvRow row, InputColumn[] columns) {
    boolean isMysqlRow = hasMysqlEscape && !isPreviousRowAmbiguous && !hasConsecutiveCrlfRows;
    isPreviousRowAmbiguous = false;
    if (statedEnding != LineEnding.UNSPECIFIED || !row.hasLineBreak()) {
      return null;
    }
    int lastIndex = row.getCellCount() - 1;
    boolean hasExtraCells =
        lastIndex >= columns.length && !row.isBlank(columns.length, lastIndex + 1);
    int leadingCount = 0;
    int trailingCount = 0;
    Rejection rejection = null;
    for (int index = 0; index <= lastIndex; index++) {
      String cell = maskEscapes(row.getCell(index));
      int start = 0;
      int end = cell.length();
      while (index == 0 && start < end && isLineBreak(cell.charAt(start))) {
        start++;
      }
      while (index == lastIndex && start < end && isLineBreak(cell.charAt(end - 1))) {
        end--;
      }
      EventField field = index < columns.length ? columns[index].field() : null;
      boolean isString = field != null && field.kind == EventField.Kind.STRING;
      boolean hasOuterBreak = end - start < cell.length();
      boolean hasBreak = cell.contains("\n") || cell.contains("\r");
      isPreviousRowAmbiguous |= isString && hasOuterBreak;
      if ((hasBreak && (field == EventField.EVENT_ID || hasExtraCells))
          || (isString && hasOuterBreak && !isMysqlRow)) {
        rejection = createRejection(row.getCell(index));
      }
      if (!isString) {
        leadingCount += start;
        trailingCount += cell.length() - end;
      }
    }
    row.trimRecord(leadingCount, trailingCount);
    return rejection;
  }

  private static Rejection createRejection(String cell) {
    return new Rejection(
        "ambiguous_line_ending",
        "The line break in "
            + ErrorText.quote(cell)
            + " is text, or the rows have mixed line endings; state line_ending as any (every"
            + " unescaped line break ends a row), lf or crlf (other line breaks are text, as MySQL"
            + " writes them)");
  }
}
