package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.PositionCodec;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.schema.Schema;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/** Writes the JSON form of a {@link ReportQuery}, which {@link ReportQueryParser} reads. */
public final class ReportQueryWriter {
  private ReportQueryWriter() {}

  public static ObjectNode writeQuery(ReportQuery query) {
    ObjectNode request = Json.MAPPER.createObjectNode();
    request.put("advertiser", query.advertiser());
    writeRange(new TimeRange(query.fromMs(), query.toMs()), request);
    request.put("time_zone", query.timeZone().id());
    if (query.weekStart() != DayOfWeek.MONDAY) {
      request.put("week_start", query.weekStart().name().toLowerCase(Locale.ROOT));
    }
    writeNames(query.groupBy(), request.putArray("group_by"));
    writeFilters(query.filter().getConjuncts(), query.schema(), request.putArray("filters"));
    WeekHoursCodec.writeHours(query.hours(), request.withArrayProperty("filters"));
    ArrayNode metrics = request.putArray("metrics");
    query
        .metrics()
        .forEach(metric -> metrics.add(RequestMetrics.writeMetric(metric, query.schema())));
    for (MetricCondition condition : query.having()) {
      request
          .withArrayProperty("having")
          .addObject()
          .<ObjectNode>set("metric", RequestMetrics.writeMetric(condition.metric(), query.schema()))
          .put("op", condition.operator().getOperatorName())
          .put("value", condition.value().toString());
    }
    for (SortKey sortKey : query.orderBy()) {
      request
          .withArrayProperty("order_by")
          .addObject()
          .<ObjectNode>set(
              "field",
              sortKey.field() instanceof Metric metric
                  ? RequestMetrics.writeMetric(metric, query.schema())
                  : request.textNode(sortKey.field().getFieldName()))
          .put("direction", sortKey.descending() ? "desc" : "asc");
    }
    if (query.hasLimit()) {
      request.put("limit", query.limit());
    }
    if (query.rawOnly()) {
      request.put("source", "raw");
    } else if (query.options().shardsOnly()) {
      request.put("source", "shards");
    }
    writeOptions(query.options(), request);
    return request;
  }

  private static void writeOptions(ReportOptions options, ObjectNode request) {
    writeFlag("require_complete", options.requirement().requireComplete(), request);
    writeFlag("require_closed", options.requirement().requireClosed(), request);
    ReportShapeCodec.writeShape(options.shape(), request);
    writeFlag("totals", options.totals(), request);
    writeFlag("row_count", options.rowCount(), request);
    writeFlag("names", options.names(), request);
    if (options.offset() > 0) {
      request.put("offset", options.offset());
    }
    if (!options.advertisers().isEmpty()) {
      options.advertisers().forEach(request.putArray("advertiser")::add);
    }
    writeFlag("integers_as_strings", options.integersAsStrings(), request);
    if (options.requirement().hasPosition()) {
      request.put(
          "min_watermark", PositionCodec.encodePosition(options.requirement().minPosition()));
    } else if (options.requirement().minWatermarkMs() != null) {
      writeTime("min_watermark", options.requirement().minWatermarkMs(), request);
    }
    TimeRange comparisonRange = options.comparisonRange();
    if (comparisonRange != null) {
      writeRange(comparisonRange, request.putObject("compare"));
    }
  }

  private static void writeRange(TimeRange range, ObjectNode target) {
    writeTime("from", range.fromMs(), target);
    writeTime("to", range.toMs(), target);
  }

  private static void writeTime(String name, long timeMs, ObjectNode target) {
    if (RequestTimes.isAmbiguous(timeMs)) {
      target.put(name, Instant.ofEpochMilli(timeMs).toString());
    } else {
      target.put(name, timeMs);
    }
  }

  private static void writeFlag(String name, boolean value, ObjectNode request) {
    if (value) {
      request.put(name, true);
    }
  }

  static void writeNames(List<? extends ReportField> fields, ArrayNode target) {
    fields.forEach(field -> target.add(field.getFieldName()));
  }

  private static void writeFilters(List<Filter> filters, Schema schema, ArrayNode target) {
    filters.forEach(filter -> writeFilter(filter, schema, target.addObject()));
  }

  private static void writeFilter(Filter filter, Schema schema, ObjectNode target) {
    switch (filter) {
      case Filter.All all -> writeFilters(all.operands(), schema, target.putArray("all"));
      case Filter.Any any -> writeFilters(any.operands(), schema, target.putArray("any"));
      case Filter.Not(Filter.IdIn leaf) -> writeLeaf(leaf, "not_in", target);
      case Filter.Not(Filter.TextIn leaf) -> writeLeaf(leaf, "not_in", target);
      case Filter.Not not -> writeFilter(not.operand(), schema, target.putObject("not"));
      case Filter.TypeIn(List<EventType> types) ->
          types.stream()
              .map(schema::getTypeName)
              .forEach(target.put("dimension", "type").put("op", "in").putArray("values")::add);
      case Filter.IgnoreCase(Filter.TextLeaf operand) ->
          writeFilter(operand, schema, target.put("ignore_case", true));
      case Filter.StartsWith leaf -> writeLeaf(leaf, "starts_with", target);
      case Filter.EndsWith leaf -> writeLeaf(leaf, "ends_with", target);
      case Filter.IdBetween leaf -> writeLeaf(leaf, "between", target);
      case Filter.Contains leaf -> writeLeaf(leaf, "contains", target);
      case Filter.Leaf leaf -> writeLeaf(leaf, "in", target);
    }
  }

  private static void writeLeaf(Filter.Leaf leaf, String operator, ObjectNode target) {
    ArrayNode values =
        target
            .put("dimension", leaf.dimension().getFieldName())
            .put("op", operator)
            .putArray("values");
    switch (leaf) {
      case Filter.IdIn ids -> ids.values().forEach(values::add);
      case Filter.IdBetween bounds -> values.add(bounds.min()).add(bounds.max());
      case Filter.TextLeaf texts -> texts.values().forEach(values::add);
    }
  }
}
