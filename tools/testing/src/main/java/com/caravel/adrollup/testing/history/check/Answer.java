package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A successful read, parsed.
 *
 * @param rows in the order of the response
 * @param rowCount exceeds the size of rows if a key is repeated
 * @param watermarks epoch milliseconds by site; 0 for a null watermark
 */
record Answer(
    HistoryEntry.Read read,
    Map<String, Sums> rows,
    int rowCount,
    JsonNode completeness,
    Map<String, Long> watermarks,
    int storeCount) {

  static Answer parseRead(HistoryEntry.Read read) {
    JsonNode body = read.response().parseBody();

    Map<String, Sums> rows = new LinkedHashMap<>();
    List<String> declaredMetrics = read.query().grouping().declaredFields().listMetrics();
    for (JsonNode row : body.required("rows")) {
      rows.put(read.query().grouping().parseKey(row), Sums.parseRow(row, declaredMetrics));
    }
    JsonNode completeness = body.required("completeness");
    Map<String, Long> watermarks = new HashMap<>();
    for (JsonNode site : completeness.required("sites")) {
      watermarks.put(site.required("site").asText(), parseTime(site.required("watermark")));
    }
    return new Answer(
        read,
        rows,
        body.required("rows").size(),
        completeness,
        watermarks,
        body.at("/stats/stores_scanned").asInt());
  }

  /** Returns epoch milliseconds, or 0 for null. */
  static long parseTime(JsonNode time) {
    return time.isNull() ? 0 : Instant.parse(time.asText()).toEpochMilli();
  }

  /** Returns whether attempt was acknowledged before its site's watermark, by any node's clock. */
  boolean coversAttempt(SliceHistory.Attempt attempt) {
    return attempt.precedesWatermark(watermarks);
  }

  /** Returns what identifies the read in the history. */
  String describeRead() {
    return "read at time_ms=%d from %s by %s with raw_source=%b"
        .formatted(read.timeMs(), read.node(), read.query().grouping(), read.query().rawSource());
  }
}
