package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.testing.history.record.Grouping;
import com.caravel.adrollup.testing.history.record.Query;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hardwood.InputFile;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sums the events of an exported Parquet file, so that it can be checked like a report. */
final class ExportedFile {
  private static final List<String> TYPES = List.of("impression", "click", "conversion");
  private static final List<String> METRICS = Query.METRICS;

  private ExportedFile() {}

  /** Returns a report's response body. The one field of grouping must be a column of file. */
  static String formatAsReport(Path file, Grouping grouping) throws IOException {
    String field = grouping.getFieldNames().getFirst();
    Map<String, long[]> sumsByKey = new HashMap<>();
    ObjectNode report = Json.MAPPER.createObjectNode();
    try (ParquetFileReader reader = ParquetFileReader.open(InputFile.of(file));
        RowReader events = reader.buildRowReader().build()) {
      report.set(
          "completeness",
          Json.MAPPER.readTree(
              reader.getFileMetaData().keyValueMetadata().get("adrollup.completeness")));
      while (events.hasNext()) {
        events.next();
        String key =
            grouping.startsWithInteger()
                ? Long.toString(events.getLong(field))
                : events.getString(field);
        long[] sums = sumsByKey.computeIfAbsent(key, _ -> new long[METRICS.size()]);
        int typeIndex = TYPES.indexOf(events.getString("type"));
        if (typeIndex >= 0) {
          sums[typeIndex]++;
        }
        sums[METRICS.indexOf("events")]++;
        for (int index = METRICS.indexOf("events") + 1; index < METRICS.size(); index++) {
          sums[index] += events.getLong(METRICS.get(index));
        }
      }
    }
    ArrayNode rows = report.putArray("rows");
    sumsByKey.forEach(
        (key, sums) -> {
          ObjectNode row = rows.addObject().put(field, key);
          for (int index = 0; index < METRICS.size(); index++) {
            row.put(METRICS.get(index), sums[index]);
          }
        });
    return report.toString();
  }
}
