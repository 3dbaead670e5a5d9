package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.schema.Schema;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The metrics that one request can name: those of the schema, and the formulas and distinct counts
 * that it has defined so far. A definition may stand wherever a name does.
 */
final class RequestMetrics {
  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_]{0,62}");

  /** The names of other columns and fields of a row. */
  private static final Pattern RESERVED_NAME =
      Pattern.compile("previous(_.*)?|row_type|completeness|from|to|.*_name");

  private final FieldNames names;
  private final Schema schema;
  private final Map<String, Metric> metricsByName;

  RequestMetrics(Schema schema) {
    this.schema = schema;
    names = FieldNames.of(schema);
    metricsByName = new LinkedHashMap<>(names.getMetrics());
  }

  /** Returns the name of metric, or its definition if schema lacks it. */
  static JsonNode writeMetric(Metric metric, Schema schema) {
    if (metric.isDistinctCount()) {
      return Json.MAPPER
          .createObjectNode()
          .put("name", metric.getFieldName())
          .put("distinct", metric.getDistinctKeyName());
    }
    return metric.isFormula() && schema.findField(metric.getFieldName()).isEmpty()
        ? Json.MAPPER
            .createObjectNode()
            .put("name", metric.getFieldName())
            .put("formula", metric.getFormulaText())
        : Json.MAPPER.getNodeFactory().textNode(metric.getFieldName());
  }

  Map<String, Metric> getMetricsByName() {
    return metricsByName;
  }

  Metric parseMetric(RequestValue metric) {
    if (!metric.node().isObject()) {
      return metric.asChoice(metricsByName);
    }
    boolean isDistinctCount = metric.getField("distinct").isPresent();
    metric.checkFields(List.of("name", isDistinctCount ? "distinct" : "formula"));
    RequestValue name = metric.getField("name");
    checkName(name);
    Metric defined =
        isDistinctCount
            ? Metric.ofDistinctCount(name.asText(), parseDistinctKey(metric.getField("distinct")))
            : parseFormula(name.asText(), metric.getField("formula"));
    if (!metricsByName.computeIfAbsent(name.asText(), _ -> defined).equals(defined)) {
      throw name.createMismatchError("a name that no other definition has");
    }
    if (metricsByName.size() > names.getMetrics().size() + QueryLimits.MAX_DEFINED_METRICS) {
      throw metric.createMismatchError(
          "at most %d formulas and distinct counts".formatted(QueryLimits.MAX_DEFINED_METRICS));
    }
    return defined;
  }

  private void checkName(RequestValue name) {
    String text = name.asText();
    if (!NAME.matcher(text).matches()) {
      throw name.createMismatchError(
          "up to 63 lowercase letters, digits and underscores, starting with a letter");
    }
    if (names.getMetrics().containsKey(text)
        || names.getGroupKeys().containsKey(text)
        || schema.findField(text).isPresent()
        || RESERVED_NAME.matcher(text).matches()) {
      throw name.createMismatchError("a name that no field or column has");
    }
  }

  private GroupKey parseDistinctKey(RequestValue key) {
    Map<String, GroupKey> keys = new LinkedHashMap<>(names.getDimensions());
    keys.values().removeAll(Set.of(DerivedKey.CURRENCY));
    return key.asChoice(keys);
  }

  private Metric parseFormula(String name, RequestValue formula) {
    try {
      return Metric.ofFormula(
          name,
          formula.asText(),
          operand -> {
            Metric metric = names.getMetrics().get(operand);
            if (metric == null) {
              throw new IllegalArgumentException("'" + operand + "' is not a metric of the schema");
            }
            return metric;
          });
    } catch (IllegalArgumentException e) {
      throw formula.createMismatchError("a formula, but " + e.getMessage());
    }
  }
}
