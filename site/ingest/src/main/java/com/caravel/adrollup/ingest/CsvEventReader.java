package com.caravel.adrollup.ingest;

import static java.util.Objects.requireNonNull;

import com.caravel.adrollup.model.error.ServiceException;
import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.io.PushbackReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of one CSV text. Titles, blank rows and total rows are skipped. A further
 * header, as in concatenated files, applies to the rows below it.
 */
final class CsvEventReader {
  private static final Pattern TOTAL_LABEL =
      Pattern.compile("(?i)\\s*(?:(?:grand |sub)?totals?|sum):?\\s*");
  private static final String QUOTING_ADVICE =
      "state quoting as none (quotes are text), backslash (\\\" as Spark writes it),"
          + " dump (\\t and \\\\ as databases write them) or standard";

  private final CsvHeader header;
  private final @Nullable DumpLineEndings dumpLineEndings;
  private final ReadOptions options;
  private final char delimiter;
  private final boolean mayHaveEscapes;
  private final EventRecord event;
  private final EventSink sink;
  private final Consumer<String> warningHandler;
  private final LastRowCheck text;
  private final boolean mayBeTruncated;
  private final CsvRow row;
  private final Supplier<String> rowText;
  private InputColumn[] columns;
  private int idIndex;
  private boolean hasRecord;

  /** The line that ends in a header with other columns, or 0 if a whole header has followed. */
  private long joinedHeaderLine;

  private CsvEventReader(
      Reader text,
      boolean mayBeTruncated,
      CsvHeader header,
      @Nullable DumpLineEndings dumpLineEndings,
      ReadOptions options,
      EventRecord event,
      EventSink sink,
      Consumer<String> warningHandler) {
    this.text = new LastRowCheck(text);
    this.mayBeTruncated = mayBeTruncated;
    this.header = header;
    this.dumpLineEndings = dumpLineEndings;
    this.options = options;
    this.delimiter = header.separator().charAt(0);
    this.mayHaveEscapes =
        options.quoting() == Quoting.DUMP
            || (options.quoting() == Quoting.UNSPECIFIED && delimiter == '\t');
    this.columns = header.columns().toArray(InputColumn[]::new);
    this.idIndex = findIdIndex(header.columns());
    this.event = event;
    this.sink = sink;
    this.warningHandler = warningHandler;
    this.row = new CsvRow(options.quoting(), delimiter);
    this.rowText = () -> row.formatRecord(delimiter);
  }

  static void readRecords(
      Reader text,
      boolean mayBeTruncated,
      ReadOptions options,
      EventRecord event,
      EventSink sink,
      Consumer<String> warningHandler)
      throws IOException {
    CharBuffer prefix = CharBuffer.allocate(CsvHeader.MAX_PREFIX_CHARS);
    int readCount = 0;
    while (prefix.hasRemaining() && readCount >= 0) {
      readCount = text.read(prefix);
    }
    String prefixText = prefix.flip().toString();
    if (readCount < 0 && prefixText.isBlank()) {
      return;
    }
    PushbackReader wholeText = new PushbackReader(text, prefix.length());
    wholeText.unread(prefix.array(), 0, prefix.length());
    if (W3cLogReader.isLog(prefixText)) {
      new W3cLogReader(wholeText, prefixText, mayBeTruncated, options, event, sink).readEntries();
      return;
    }
    String layoutText =
        options.quoting() == Quoting.DUMP ? DumpLineEndings.maskEscapes(prefixText) : prefixText;
    CsvHeader header = CsvHeader.findHeader(layoutText, options, sink.acceptsPartialRecords());
    DumpLineEndings dumpLineEndings =
        options.quoting() == Quoting.DUMP
            ? new DumpLineEndings(prefixText, header, options.lineEnding())
            : null;
    Reader standardText =
        switch (options.quoting()) {
          case BACKSLASH -> new BackslashQuoteReader(wholeText);
          case DUMP -> new DumpReader(wholeText, header, requireNonNull(dumpLineEndings));
          case UNSPECIFIED, STANDARD, NONE -> wholeText;
        };
    new CsvEventReader(
            standardText,
            mayBeTruncated,
            header,
            dumpLineEndings,
            options,
            event,
            sink,
            warningHandler)
        .readRows();
  }

  private void readRows() throws IOException {
    try {
      CsvHeader.createReaderBuilder(header.separator(), options.quoting())
          .build(row, text)
          .forEach(_ -> processRow());
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    } catch (CsvParseException e) {
      // FastCSV wraps every exception that its input or its parser throws.
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      if (cause instanceof ServiceException refusal) {
        throw refusal;
      }
      throw ServiceException.invalidRequest(
          "malformed_csv",
          "The end of the record on line %d cannot be determined: %s. Check its quotes%s, or %s"
              .formatted(
                  row.getLine(),
                  cause.getMessage(),
                  mayBeTruncated ? " and that the input was not cut off" : "",
                  QUOTING_ADVICE));
    }
    if (!hasRecord) {
      checkHeaderHasNoData();
    }
  }

  /** A text that has lost its line breaks is one long header, and must not count as saved. */
  private void checkHeaderHasNoData() {
    for (InputColumn column : columns) {
      if (column.field() == null && !column.isIgnored() && !column.name().isBlank()) {
        throw ServiceException.invalidRequest(
            "malformed_csv",
            "The text has no records, and its header has the unknown column "
                + ErrorText.quote(column.name())
                + ". Check its line breaks: curl keeps them with --data-binary, but not with -d");
      }
    }
  }

  private void processRow() {
    if (row.getLine() == header.line() || row.isBlank(0, row.getCellCount())) {
      return;
    }
    Rejection lineBreakRejection =
        dumpLineEndings == null ? null : dumpLineEndings.resolveLineBreaks(row, columns);
    if (row.getLine() < header.line()) {
      if (isTitle()) {
        if (sink.acceptsPartialRecords()) {
          warningHandler.accept("line " + row.getLine() + " is a title, and is skipped");
        }
        return;
      }
      event.reject(
          new Rejection("malformed_csv", "The row is above the header on line " + header.line()));
    } else if (joinedHeaderLine > 0) {
      event.reject(
          new Rejection(
              "malformed_csv",
              "Line %d ends in a header; add the line break before it"
                  .formatted(joinedHeaderLine)));
    } else if (lineBreakRejection != null) {
      event.reject(lineBreakRejection);
    } else if (row.getCellCount() < columns.length
        || !row.isBlank(columns.length, row.getCellCount())) {
      // A truncated row must not take defaults: a missing cost would be billed as zero.
      event.reject(
          new Rejection(
              "wrong_column_count",
              "The row has "
                  + row.getCellCount()
                  + " cells, but the header has "
                  + columns.length));
      joinedHeaderLine = endsInOtherHeader() ? row.getLine() : 0;
    } else if (options.quoting() == Quoting.UNSPECIFIED && row.hasQuotedRows(delimiter)) {
      rejectQuoting("A quote opens a value that seems to hold the following rows");
    } else if (header.separator().length() > 1 && row.hasUnsplitQuote(delimiter)) {
      event.reject(
          new Rejection(
              "malformed_csv",
              "The header has a space after each delimiter, but a quoted value of this row has none before it"));
    } else if (!sink.acceptsPartialRecords() && hasUnsplitSpaces()) {
      // Removing the spaces would change the identity of an event that an earlier release loaded.
      event.reject(
          new Rejection(
              "malformed_csv",
              "This row and its header have a space after each delimiter, but the text's first"
                  + " header or row has none. Remove the spaces, or quote the values to keep them"));
    } else if (!sink.acceptsPartialRecords() && hasPaddedId()) {
      event.reject(
          new Rejection(
              "ambiguous_space",
              "event_id starts or ends with a space, which may be part of it or of the layout."
                  + " Remove the space, or keep it by quoting the value or stating quoting"));
    } else if (columns[0].field() != null
        && !sink.acceptsPartialRecords()
        && row.startsWithByteOrderMark()) {
      // Removing the mark would change the identity of an event that an earlier release loaded.
      event.reject(
          new Rejection(
              "malformed_csv",
              "The row starts with a byte order mark; load concatenated files one by one"));
    } else {
      copyCells();
    }
    if ((event.isRejected() || !event.hasValue(EventField.EVENT_TIME))
        && row.getLine() > header.line()
        && (tryReadHeader() || trySkipTotalRow())) {
      event.clear();
      return;
    }
    if (mayBeTruncated && text.isRowUnterminated() && !event.isRejected()) {
      checkLastCell();
    }
    hasRecord = true;
    event.finishRecord(row.getLine(), sink, rowText);
  }

  /** Concatenation joins a header to the last row of a file without a final line break. */
  private boolean endsInOtherHeader() {
    if (row.getCellCount() <= columns.length) {
      return false;
    }
    List<InputColumn> extraColumns =
        InputColumn.fromNames(row.getCells().subList(columns.length, row.getCellCount()), options);
    boolean isSameHeader =
        extraColumns.equals(Arrays.asList(columns).subList(1, columns.length))
            && row.getCell(columns.length - 1).contains(columns[0].name());
    return !isSameHeader
        && extraColumns.stream()
            .map(InputColumn::field)
            .anyMatch(field -> field == EventField.EVENT_ID || field == EventField.EVENT_TIME);
  }

  private boolean hasUnsplitSpaces() {
    boolean hasSpace = false;
    for (int index = 1; index < columns.length; index++) {
      if (columns[index].name().isEmpty() && row.isBlank(index, index + 1)) {
        // The header ends in a delimiter.
        continue;
      }
      if (!columns[index].name().startsWith(" ") || row.isQuoted(index)) {
        return false;
      }
      String cell = row.getCell(index);
      if (!cell.isEmpty() && !cell.startsWith(" ")) {
        return false;
      }
      EventField field = columns[index].field();
      hasSpace |= !cell.isBlank() && field != null && field.kind == EventField.Kind.STRING;
    }
    return hasSpace && header.separator().length() == 1;
  }

  private boolean hasPaddedId() {
    return options.quoting() == Quoting.UNSPECIFIED && idIndex >= 0 && row.isPadded(idIndex);
  }

  /** A delimiter shows that any earlier cell is complete. */
  private void checkLastCell() {
    int index = row.getCellCount() - 1;
    EventField field = index < columns.length ? columns[index].field() : null;
    String cell = row.getCell(index);
    if (field != null && !LastRowCheck.isCompleteCell(field, cell, row.isQuoted(index), options)) {
      event.reject(LastRowCheck.createRejection(field, cell));
    }
  }

  private void copyCells() {
    for (int index = 0; index < columns.length; index++) {
      InputColumn column = columns[index];
      EventField field = column.field();
      if (field != null) {
        copyCell(index, field);
      } else if (!column.isIgnored()
          && !(column.name().isBlank() && row.isBlank(index, index + 1))) {
        event.rejectUnknownField(column.name());
      }
    }
  }

  private void copyCell(int index, EventField field) {
    if (!mayHaveEscapes || !row.hasEscape(index)) {
      row.copyCell(index, field, event);
    } else if (options.quoting() == Quoting.DUMP) {
      event.setText(field, row.unescapeCell(index));
    } else {
      rejectQuoting(
          "%s is %s, whose backslash could be an escape"
              .formatted(field.getFieldName(), ErrorText.quote(row.getCell(index))));
    }
  }

  private void rejectQuoting(String cause) {
    event.reject(new Rejection("ambiguous_quoting", cause + "; " + QUOTING_ADVICE));
  }

  /** A row with too few values for an event is a title. Any other could be data, so is reported. */
  private boolean isTitle() {
    long valueCount =
        IntStream.range(0, row.getCellCount())
            .filter(index -> !row.isBlank(index, index + 1))
            .count();
    return valueCount < EventField.REQUIRED.size()
        && !(sink.acceptsPartialRecords() ? mayNameEvent(valueCount) : isCompletedByDefaults());
  }

  private boolean isCompletedByDefaults() {
    if (row.getCellCount() < columns.length) {
      return false;
    }
    List<EventField> missingFields = new ArrayList<>(EventField.REQUIRED);
    missingFields.removeAll(options.defaultValues().keySet());
    for (int index = 0; index < columns.length; index++) {
      if (!row.isBlank(index, index + 1)) {
        missingFields.remove(columns[index].field());
      }
    }
    return missingFields.isEmpty();
  }

  /** An id suffices in a partial record. A single value above whole identities is a title. */
  private boolean mayNameEvent(long valueCount) {
    if (valueCount == 1
        && Arrays.stream(columns)
            .map(InputColumn::field)
            .toList()
            .containsAll(EventField.REQUIRED)) {
      return false;
    }
    String id = row.getCell(Math.clamp(idIndex, 0, row.getCellCount() - 1)).strip();
    return !id.isEmpty() && !id.contains(" ") && !id.startsWith("sep=");
  }

  private static boolean hasVoidColumn(List<InputColumn> columns) {
    return columns.stream().anyMatch(column -> column.field() == EventField.VOID);
  }

  private static int findIdIndex(List<InputColumn> columns) {
    return columns.stream().map(InputColumn::field).toList().indexOf(EventField.EVENT_ID);
  }

  /**
   * A valid partial record can have field names as values, so it is a header only if it names
   * event_id, and has a column name instead of its id.
   */
  private boolean isFurtherHeader(List<InputColumn> newColumns) {
    if (!sink.acceptsPartialRecords()) {
      return CsvHeader.isHeader(newColumns);
    }
    if (findIdIndex(newColumns) < 0) {
      return false;
    }
    if (event.isRejected() || !event.hasValue(EventField.EVENT_ID)) {
      return true;
    }
    InputColumn idColumn = newColumns.get(idIndex);
    return idColumn.field() != null || idColumn.isIgnored();
  }

  /** Makes the row the current header if it names fields and, unlike an event, has no number. */
  private boolean tryReadHeader() {
    List<String> cells = new ArrayList<>(row.getCells());
    if (row.startsWithByteOrderMark()) {
      // The parser takes quotes after the mark for text.
      cells.set(0, cells.getFirst().replace("\"", ""));
    }
    if (cells.size() == columns.length
        && cells.equals(Arrays.stream(columns).map(InputColumn::name).toList())) {
      joinedHeaderLine = 0;
      return true;
    }
    if (cells.stream()
        .anyMatch(cell -> !cell.isEmpty() && cell.chars().allMatch(Character::isDigit))) {
      return false;
    }
    List<InputColumn> newColumns = InputColumn.fromNames(cells, options);
    if (!isFurtherHeader(newColumns)) {
      return false;
    }
    if (sink.acceptsPartialRecords()
        && hasVoidColumn(newColumns) != hasVoidColumn(Arrays.asList(columns))) {
      throw ServiceException.invalidRequest(
          "malformed_csv",
          "The header on line %d adds or omits void; pass the concatenated files in separate commands"
              .formatted(row.getLine()));
    }
    columns = newColumns.toArray(InputColumn[]::new);
    idIndex = findIdIndex(newColumns);
    joinedHeaderLine = 0;
    return true;
  }

  /**
   * A total row starts with its label, and has neither a time nor a type. One that could also be an
   * event is rejected instead of skipped.
   */
  private boolean trySkipTotalRow() {
    int labelIndex = 0;
    while (row.isBlank(labelIndex, labelIndex + 1)) {
      labelIndex++;
    }
    boolean isTotal =
        TOTAL_LABEL.matcher(row.getCell(labelIndex)).matches()
            && IntStream.range(labelIndex + 1, Math.min(columns.length, row.getCellCount()))
                .filter(index -> !row.isBlank(index, index + 1))
                .mapToObj(index -> columns[index].field())
                .noneMatch(field -> field == EventField.EVENT_TIME || field == EventField.TYPE);
    if (isTotal && mayBeEvent(labelIndex)) {
      event.clear();
      event.reject(
          new Rejection(
              "ambiguous_total",
              ("The row starts with %s, so it could be a total or an event. Remove a total. For an"
                      + " event, put another column first, add its type or event_time, or use NDJSON")
                  .formatted(ErrorText.quote(row.getCell(labelIndex)))));
      return false;
    } else if (isTotal) {
      warningHandler.accept("line " + row.getLine() + " is a total row, and is skipped");
    }
    return isTotal;
  }

  private boolean mayBeEvent(int labelIndex) {
    EventField field = labelIndex < columns.length ? columns[labelIndex].field() : null;
    if (field != null && field.kind != EventField.Kind.STRING) {
      return false;
    }
    return sink.acceptsPartialRecords()
        ? idIndex >= 0 && idIndex < row.getCellCount() && !row.isBlank(idIndex, idIndex + 1)
        : isCompletedByDefaults();
  }
}
