package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.testing.history.record.Query;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.stream.Collectors;

/** Translates a query without ranking or requirements to SQL, and the result to a report. */
final class SqlReport {
  private SqlReport() {}

  /** Returns the body for {@code POST /v1/sql}. */
  static String toRequestBody(Query query) {
    return Json.MAPPER
        .createObjectNode()
        .put("sql", formatSql(query))
        .put("allow_partial", true)
        .toString();
  }

  /** Returns the statement for query, whose grouping must be one column. */
  static String formatSql(Query query) {
    StringBuilder sql = new StringBuilder("SELECT " + query.grouping().getFieldNames().getFirst());
    for (String metric : Query.METRICS) {
      sql.append(
          ", %s AS %s"
              .formatted(metric.equals("events") ? "count(*)" : "sum(" + metric + ")", metric));
    }
    sql.append(
        " FROM events WHERE event_time >= '%s' AND event_time < '%s'"
            .formatted(Instant.ofEpochMilli(query.fromMs()), Instant.ofEpochMilli(query.toMs())));
    if (query.advertiser() != null) {
      sql.append(" AND advertiser = ").append(query.advertiser());
    }
    if (!query.campaigns().isEmpty()) {
      sql.append(
          query.campaigns().stream()
              .map(String::valueOf)
              .collect(Collectors.joining(", ", " AND campaign IN (", ")")));
    }
    return sql + " GROUP BY 1";
  }

  static String formatAsReport(JsonNode result) {
    ObjectNode report = Json.MAPPER.createObjectNode();
    report.set("completeness", result.required("completeness"));
    ArrayNode rows = report.putArray("rows");
    for (JsonNode values : result.required("rows")) {
      ObjectNode row = rows.addObject();
      for (int index = 0; index < values.size(); index++) {
        row.set(result.required("columns").get(index).required("name").asText(), values.get(index));
      }
    }
    return report.toString();
  }
}
