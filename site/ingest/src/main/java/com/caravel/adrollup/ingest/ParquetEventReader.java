package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.error.ServiceException;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Reads the top-level columns of a Parquet file. A record's line number is its row number. */
final class ParquetEventReader {
  private record MappedColumn(PrimitiveNode schema, EventField field) {}

  /** Hardwood logs at INFO to standard error. The field keeps the logger and its level alive. */
  private static final Logger LIBRARY_LOGGER = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOGGER.setLevel(Level.WARNING);
  }

  private ParquetEventReader() {}

  static void readFile(Path file, ReadOptions options, EventSink sink) throws IOException {
    try (ParquetFileReader reader = callLibrary(() -> ParquetFileReader.open(InputFile.of(file)))) {
      List<MappedColumn> columns =
          mapColumns(reader.getFileSchema().getRootNode().children(), options);
      checkCodecs(reader.getFileMetaData());
      sink.setRecordCount(reader.getFileMetaData().numRows());
      String[] names =
          columns.stream().map(column -> column.schema().name()).toArray(String[]::new);
      try (RowReader rows =
          callLibrary(
              () -> reader.buildRowReader().projection(ColumnProjection.columns(names)).build())) {
        EventRecord event = new EventRecord(options, EventRules.UNRESTRICTED);
        for (long line = 1; callLibrary(() -> readRow(rows, columns, event)); line++) {
          event.finishRecord(line, sink, () -> formatRow(rows, columns));
        }
      }
    }
  }

  private static List<MappedColumn> mapColumns(List<SchemaNode> nodes, ReadOptions options) {
    List<MappedColumn> columns = new ArrayList<>();
    for (SchemaNode node : nodes) {
      InputColumn column = InputColumn.fromName(node.name(), options);
      EventField field = column.field();
      if (column.isIgnored()) {
        continue;
      }
      if (field == null) {
        throw ServiceException.invalidRequest(
            "unknown_field",
            "Unknown column "
                + ErrorText.quote(node.name())
                + "; map it to a field, or list it in ignore_fields to drop it");
      }
      if (!(node instanceof PrimitiveNode primitive) || primitive.maxRepetitionLevel() > 0) {
        throw ServiceException.invalidRequest(
            "invalid_value",
            "Column "
                + ErrorText.quote(node.name())
                + " is nested or repeated; expected "
                + field.kind.description);
      }
      columns.add(new MappedColumn(primitive, field));
    }
    return columns;
  }

  private static void checkCodecs(FileMetaData metadata) {
    for (RowGroup rowGroup : metadata.rowGroups()) {
      for (ColumnChunk column : rowGroup.columns()) {
        CompressionCodec codec = column.metaData().codec();
        if (codec == CompressionCodec.BROTLI || codec == CompressionCodec.LZO) {
          throw ServiceException.invalidRequest(
              "unsupported_file",
              "The Parquet file is compressed with %s; write it with Snappy, zstd, gzip or LZ4"
                  .formatted(codec == CompressionCodec.BROTLI ? "Brotli" : codec));
        }
      }
    }
  }

  /** Copies the next row to event, or returns false at the end. */
  private static boolean readRow(RowReader rows, List<MappedColumn> columns, EventRecord event) {
    if (!rows.hasNext()) {
      return false;
    }
    rows.next();
    for (int index = 0; index < columns.size(); index++) {
      if (!rows.isNull(index)) {
        MappedColumn column = columns.get(index);
        ParquetValues.copyValue(rows, index, column.schema(), column.field(), event);
      }
    }
    return true;
  }

  private static String formatRow(RowReader rows, List<MappedColumn> columns) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    for (int index = 0; index < columns.size(); index++) {
      PrimitiveNode schema = columns.get(index).schema();
      json.put(
          schema.name(),
          rows.isNull(index) ? null : ParquetValues.formatValue(rows, index, schema));
    }
    return json.toString();
  }

  /** Hardwood reports a corrupt or unsupported file with assorted exception types. */
  private static <T> T callLibrary(Callable<T> call) {
    try {
      return call.call();
    } catch (Exception e) {
      throw ServiceException.invalidRequest(
          "malformed_parquet", "The Parquet file is corrupt or unsupported: " + e);
    }
  }
}
