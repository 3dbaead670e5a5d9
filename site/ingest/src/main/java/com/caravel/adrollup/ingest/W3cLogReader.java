package com.caravel.adrollup.ingest;

import static java.util.Objects.requireNonNull;

import com.caravel.adrollup.model.error.ServiceException;
import de.siegmar.fastcsv.reader.CommentStrategy;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Reads the W3C extended log format. The directive {@code #Fields} names the columns of the entries
 * below it, and other directives are skipped. A hyphen is null.
 */
final class W3cLogReader {
  private static final String FIELDS_DIRECTIVE = "Fields:";
  private static final Pattern DIRECTIVE = Pattern.compile("[A-Za-z][A-Za-z-]*:");
  private static final Pattern NAME_SEPARATOR = Pattern.compile("[\\s,]+");

  private final LastRowCheck text;
  private final boolean mayBeTruncated;
  private final String delimiter;
  private final ReadOptions options;
  private final EventRecord event;
  private final EventSink sink;
  private List<InputColumn> columns = List.of();

  // The columns date and time, which together are event_time in UTC, or -1.
  private int dateIndex;
  private int timeIndex;

  /** Takes the start of text as prefix, for which {@link #isLog} holds. */
  W3cLogReader(
      Reader text,
      String prefix,
      boolean mayBeTruncated,
      ReadOptions options,
      EventRecord event,
      EventSink sink) {
    this.text = new LastRowCheck(text);
    this.mayBeTruncated = mayBeTruncated;
    this.delimiter = findDelimiter(prefix);
    this.options = options;
    this.event = event;
    this.sink = sink;
  }

  /** Returns whether a text starts with directives, one of which names the fields. */
  static boolean isLog(String prefix) {
    return prefix
        .lines()
        .takeWhile(line -> line.startsWith("#"))
        .anyMatch(line -> line.startsWith(FIELDS_DIRECTIVE, 1));
  }

  void readEntries() throws IOException {
    // Tab-separated logs have no quotes.
    Quoting quoting = delimiter.equals("\t") ? Quoting.NONE : Quoting.STANDARD;
    try {
      CsvHeader.createReaderBuilder(delimiter, quoting)
          .commentStrategy(CommentStrategy.READ)
          .ofCsvRecord(text)
          .forEach(this::processLine);
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    } catch (CsvParseException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw cause instanceof ServiceException refusal
          ? refusal
          : ServiceException.invalidRequest(
              "malformed_csv",
              "The end of a log entry cannot be determined: %s. Check its quotes"
                  .formatted(cause.getMessage()));
    }
  }

  private static String findDelimiter(String prefix) {
    if (prefix.lines().anyMatch(line -> !line.startsWith("#") && line.contains("\t"))) {
      return "\t";
    }
    return prefix
            .lines()
            .anyMatch(line -> line.startsWith(FIELDS_DIRECTIVE, 1) && line.contains(","))
        ? ","
        : " ";
  }

  private void processLine(CsvRecord line) {
    List<String> cells = line.getFields();
    if (line.isComment() && DIRECTIVE.matcher(cells.getFirst()).lookingAt()) {
      if (cells.getFirst().startsWith(FIELDS_DIRECTIVE)) {
        readFieldNames(cells.getFirst().substring(FIELDS_DIRECTIVE.length()));
      }
      return;
    }
    if (line.isComment()) {
      event.reject(new Rejection("malformed_csv", "The line starts with #, but is no directive"));
    } else if (cells.stream().anyMatch(cell -> cell.contains("\n") || cell.contains("\r"))) {
      event.reject(new Rejection("ambiguous_quoting", "A quote holds the following entries"));
    } else if (cells.size() != columns.size()) {
      event.reject(
          new Rejection(
              "wrong_column_count",
              "The entry has %d values, but #Fields has %d"
                  .formatted(cells.size(), columns.size())));
    } else {
      copyCells(cells);
    }
    event.finishRecord(
        line.getStartingLineNumber(),
        sink,
        () -> (line.isComment() ? "#" : "") + String.join(delimiter, cells));
  }

  private void readFieldNames(String directive) {
    List<String> names =
        options.columnNames().isEmpty()
            ? NAME_SEPARATOR.splitAsStream(directive.strip()).toList()
            : options.columnNames();
    columns = InputColumn.fromNames(names, options);
    dateIndex = findTimePart(names.indexOf("date"));
    timeIndex = findTimePart(names.indexOf("time"));
    if (dateIndex < 0 || timeIndex < 0) {
      dateIndex = -1;
      timeIndex = -1;
    }
  }

  /** Returns index, or -1 if the options give that column another use than the event's time. */
  private int findTimePart(int index) {
    if (index < 0 || columns.get(index).isIgnored()) {
      return -1;
    }
    EventField field = columns.get(index).field();
    return field == null || field.kind == EventField.Kind.TIME ? index : -1;
  }

  private void copyCells(List<String> cells) {
    for (int index = 0; index < cells.size(); index++) {
      InputColumn column = columns.get(index);
      String cell = cells.get(index);
      EventField field = index == timeIndex ? EventField.EVENT_TIME : column.field();
      if (index == dateIndex || (field == null && column.isIgnored())) {
        continue;
      }
      if (field == null) {
        event.rejectUnknownField(column.name());
      } else if (index == cells.size() - 1 && mayBeTruncated && text.isRowUnterminated()) {
        event.reject(LastRowCheck.createRejection(field, cell));
      } else if (cell.equals("-")) {
        event.setNull(field);
      } else {
        String value = index == timeIndex ? joinTime(cells.get(dateIndex), cell) : cell;
        event.setValue(field, value.toCharArray(), 0, value.length(), ValueForm.UNQUOTED);
      }
    }
    if (dateIndex == cells.size() - 1 && mayBeTruncated && text.isRowUnterminated()) {
      event.reject(LastRowCheck.createRejection(EventField.EVENT_TIME, cells.getLast()));
    }
  }

  /** The format prescribes UTC. A stated zone or format is for a server that deviates. */
  private String joinTime(String date, String time) {
    boolean isStated = options.timeZone() != null || options.conversions().getTimeFormat() != null;
    return date + " " + time + (isStated ? "" : "Z");
  }
}
