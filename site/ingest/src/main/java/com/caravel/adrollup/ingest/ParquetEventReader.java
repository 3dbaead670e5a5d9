package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.error.ServiceException;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.parquet.format.FileMetaData;

/** Reads the top-level columns of a Parquet file. A record's line number is its row number. */
final class ParquetEventReader {
  private record MappedColumn(ParquetFooter.Column source, EventField field) {}

  /** Hardwood logs at INFO to standard error. The field keeps the logger and its level alive. */
  private static final Logger LIBRARY_LOGGER = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOGGER.setLevel(Level.WARNING);
  }

  private final List<MappedColumn> columns;
  private final List<ColumnSchema> schemas;
  private final RowReader rows;
  private final ReadOptions options;
  private final EventRecord event;

  private ParquetEventReader(
      List<MappedColumn> columns, List<ColumnSchema> schemas, RowReader rows, ReadOptions options) {
    this.columns = columns;
    this.schemas = schemas;
    this.rows = rows;
    this.options = options;
    this.event = new EventRecord(options, EventRules.UNRESTRICTED);
  }

  static void readFile(Path file, ReadOptions options, EventSink sink) throws IOException {
    List<MappedColumn> columns;
    FileMetaData projection;
    try (FileChannel channel = FileChannel.open(file)) {
      ParquetFooter footer = callLibrary(() -> new ParquetFooter(channel));
      for (ParquetFooter.Column source : footer.getColumns()) {
        InputColumn column = InputColumn.fromName(source.getName(), options);
        if (column.field() == null && !column.isIgnored() && source.isScalar()) {
          sink.noteUnknownField(source.getName());
        }
      }
      columns = mapColumns(footer.getColumns(), options);
      projection =
          callLibrary(
              () -> footer.projectColumns(columns.stream().map(MappedColumn::source).toList()));
    }
    if (projection.num_rows == 0) {
      return;
    }
    sink.setRecordCount(projection.num_rows);
    try (ParquetFileReader reader =
            callLibrary(() -> ParquetFileReader.open(new ProjectedParquetFile(file, projection)));
        RowReader rows = callLibrary(reader::rowReader)) {
      List<ColumnSchema> schemas = reader.getFileSchema().getColumns();
      checkCount("columns", schemas.size(), columns.size());
      long rowCount = new ParquetEventReader(columns, schemas, rows, options).readRows(sink);
      checkCount("rows", rowCount, projection.num_rows);
    }
  }

  private static List<MappedColumn> mapColumns(
      List<ParquetFooter.Column> sources, ReadOptions options) {
    List<MappedColumn> columns = new ArrayList<>();
    for (ParquetFooter.Column source : sources) {
      InputColumn column = InputColumn.fromName(source.getName(), options);
      EventField field = column.field();
      if (column.isIgnored()) {
        continue;
      }
      if (field == null) {
        throw ServiceException.invalidRequest(
            "unknown_field",
            "Unknown column "
                + ErrorText.quote(source.getName())
                + "; map it to a field, or list it in ignore_fields to drop it");
      }
      if (!source.isScalar()) {
        throw ServiceException.invalidRequest(
            "invalid_value",
            "Column "
                + ErrorText.quote(source.getName())
                + " is nested or repeated; expected "
                + field.kind.description);
      }
      columns.add(new MappedColumn(source, field));
    }
    if (columns.isEmpty()) {
      throw ServiceException.invalidRequest(
          "missing_field", "No column of the Parquet file is an event field");
    }
    return columns;
  }

  /** Returns the number of rows that it has passed to sink. */
  private long readRows(EventSink sink) {
    long rowCount = 0;
    while (callLibrary(this::readRow)) {
      event.finishRecord(++rowCount, sink, this::formatRow);
    }
    return rowCount;
  }

  /** Copies the next row to event, or returns false at the end. */
  private boolean readRow() {
    if (!rows.hasNext()) {
      return false;
    }
    rows.next();
    for (int index = 0; index < columns.size(); index++) {
      EventField field = columns.get(index).field();
      if (rows.isNull(index)) {
        event.setNull(field);
      } else {
        ParquetValues.copyValue(rows, index, schemas.get(index), field, options, event);
      }
    }
    return true;
  }

  private String formatRow() {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    for (int index = 0; index < columns.size(); index++) {
      json.put(
          columns.get(index).source().getName(),
          rows.isNull(index) ? null : ParquetValues.formatValue(rows, index, schemas.get(index)));
    }
    return json.toString();
  }

  private static void checkCount(String unit, long actualCount, long expectedCount) {
    if (actualCount != expectedCount) {
      throw createMalformedError(
          "%d %s were read; expected %d".formatted(actualCount, unit, expectedCount));
    }
  }

  /** The libraries report a corrupt or unsupported file with assorted exception types. */
  private static <T> T callLibrary(Callable<T> call) {
    try {
      return call.call();
    } catch (ServiceException e) {
      throw e;
    } catch (Exception e) {
      throw createMalformedError(e.toString());
    }
  }

  private static ServiceException createMalformedError(String cause) {
    return ServiceException.invalidRequest(
        "malformed_parquet", "The Parquet file is corrupt or unsupported: " + cause);
  }
}
