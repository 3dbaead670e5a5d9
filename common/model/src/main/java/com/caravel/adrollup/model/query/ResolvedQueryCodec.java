package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.schema.DeclaredField;
import com.caravel.adrollup.model.schema.FieldKind;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.time.ZoneOffsets;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form in which a query travels between nodes and is stored: the request, and what the
 * first node took from its zone rules, the catalog and the schema. Every part of an answer
 * therefore uses that node's versions of them.
 */
public final class ResolvedQueryCodec {
  private static final String FIELD = "resolved";

  /** A bucket starts at most a year before the range. */
  private static final long ZONE_MARGIN_MS = Duration.ofDays(370).toMillis();

  private record Resolution(
      ZoneOffsets zone,
      @Nullable TimeShift shift,
      SortedMap<Long, String> currencies,
      @JsonInclude(JsonInclude.Include.NON_EMPTY)
          @Nullable Map<Long, List<CurrencyPeriod>> currencyPeriods,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable Schema schema) {}

  private ResolvedQueryCodec() {}

  public static ObjectNode encodeQuery(ReportQuery query) {
    return ReportQueryWriter.writeQuery(query)
        .set(
            FIELD,
            Json.MAPPER.valueToTree(
                new Resolution(
                    resolveZone(query),
                    query.shift(),
                    new TreeMap<>(query.currencies()),
                    query.currencyPeriods(),
                    trimSchema(query))));
  }

  /** Decodes a result of {@link #encodeQuery}, or a plain request, as release 0.1.0 stored it. */
  public static ReportQuery decodeQuery(JsonNode encoded) {
    if (!(encoded instanceof ObjectNode fields) || !encoded.has(FIELD)) {
      return ReportQueryParser.parseQuery(new RequestValue("", encoded));
    }
    ObjectNode request = fields.objectNode().setAll(fields);
    Resolution resolution = Json.MAPPER.convertValue(request.remove(FIELD), Resolution.class);
    RequestContext context =
        new RequestContext(null, resolution::currencies, resolution.zone().toZone())
            .withSchema(Objects.requireNonNullElse(resolution.schema(), Schema.BUILT_IN));
    return ReportQueryParser.parseQuery(new RequestValue("", request), context).toBuilder()
        .shift(resolution.shift())
        .currencies(resolution.currencies())
        .currencyPeriods(Objects.requireNonNullElse(resolution.currencyPeriods(), Map.of()))
        .build();
  }

  /** Returns the offsets of the query's zone at all times that its answer depends on. */
  static ZoneOffsets resolveZone(ReportQuery query) {
    TimeRange otherRange =
        query.shift() != null
            ? query.shift().target()
            : Objects.requireNonNullElse(
                query.options().comparisonRange(), new TimeRange(query.fromMs(), query.toMs()));
    return ZoneOffsets.of(
        query.timeZone(),
        Math.min(query.fromMs(), otherRange.fromMs()) - ZONE_MARGIN_MS,
        Math.max(query.toMs(), otherRange.toMs()) + ZONE_MARGIN_MS);
  }

  /** Leaves out the dimensions that query does not use, and the other metrics unless it has any. */
  static Schema trimSchema(ReportQuery query) {
    List<DeclaredField> used = query.listUsedFields();
    boolean usesFormula = used.stream().anyMatch(field -> field.kind() == FieldKind.METRIC);
    return query
        .schema()
        .retainFields(
            field ->
                used.contains(field)
                    || field.kind() == FieldKind.EVENT_TYPE
                    || (usesFormula && !field.kind().isDimension()));
  }
}
