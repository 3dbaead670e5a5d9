package com.caravel.adrollup.ingest;

import static java.util.Objects.requireNonNull;

import com.caravel.adrollup.model.error.ServiceException;
import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.io.PushbackReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.CharBuffer;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Reads the records of one CSV text. Titles, blank rows and repeated headers are skipped. */
final class CsvEventReader {
  private final CsvHeader header;
  private final InputColumn[] columns;
  private final EventRecord event;
  private final EventSink sink;
  private final CsvRow row = new CsvRow();
  private final Supplier<String> rowText;
  private boolean hasRecord;

  private CsvEventReader(CsvHeader header, EventRecord event, EventSink sink) {
    this.header = header;
    this.columns = header.columns().toArray(InputColumn[]::new);
    this.event = event;
    this.sink = sink;
    this.rowText = () -> row.formatRecord(header.separator().charAt(0));
  }

  static void readRecords(Reader text, ReadOptions options, EventRecord event, EventSink sink)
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
    new CsvEventReader(CsvHeader.findHeader(prefixText, options), event, sink).readRows(wholeText);
  }

  private void readRows(Reader text) throws IOException {
    try {
      CsvHeader.createReaderBuilder(header.separator()).build(row, text).forEach(_ -> processRow());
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
          "The end of the record on line %d cannot be determined; check its quotes: %s"
              .formatted(row.getLine(), cause.getMessage()));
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
    if (row.getLine() < header.line()) {
      if (isTitle()) {
        return;
      }
      event.reject(
          new Rejection("malformed_csv", "The row is above the header on line " + header.line()));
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
    } else {
      copyCells();
      if (event.isRejected() && isRepeatedHeader()) {
        event.clear();
        return;
      }
    }
    hasRecord = true;
    event.finishRecord(row.getLine(), sink, rowText);
  }

  private void copyCells() {
    for (int index = 0; index < columns.length; index++) {
      InputColumn column = columns[index];
      EventField field = column.field();
      if (field != null) {
        row.copyCell(index, field, event);
      } else if (!column.isIgnored()
          && !(column.name().isBlank() && row.isBlank(index, index + 1))) {
        event.rejectUnknownField(column.name());
      }
    }
  }

  /** A row with too few values for an event is a title. Any other could be data, so is reported. */
  private boolean isTitle() {
    return IntStream.range(0, row.getCellCount())
            .filter(index -> !row.isBlank(index, index + 1))
            .count()
        < EventField.REQUIRED.size();
  }

  private boolean isRepeatedHeader() {
    return IntStream.range(0, columns.length)
        .allMatch(
            index ->
                InputColumn.normalizeName(row.getCell(index))
                    .equals(InputColumn.normalizeName(columns[index].name())));
  }
}
