package com.caravel.adrollup.client.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;

/** An immutable condition on dimensions. */
public final class ReportFilter {
  private final ObjectNode json = JsonNodeFactory.instance.objectNode();

  private ReportFilter() {}

  public static ReportFilter in(ReportField.Key dimension, String... values) {
    return compareStrings(dimension, "in", values);
  }

  /** Takes an integer dimension, {@code HOUR_OF_DAY} or {@code DAY_OF_WEEK}. */
  public static ReportFilter in(ReportField.Key dimension, long... values) {
    ReportFilter filter = compareStrings(dimension, "in");
    Arrays.stream(values).forEach(filter.json.withArrayProperty("values")::add);
    return filter;
  }

  public static ReportFilter startsWith(ReportField.Key dimension, String prefix) {
    return compareStrings(dimension, "starts_with", prefix);
  }

  /** Takes the keys of {@link #in(ReportField.Key, long...)}. Both bounds are inclusive. */
  public static ReportFilter between(ReportField.Key dimension, long min, long max) {
    ReportFilter filter = compareStrings(dimension, "between");
    filter.json.withArrayProperty("values").add(min).add(max);
    return filter;
  }

  public static ReportFilter endsWith(ReportField.Key dimension, String suffix) {
    return compareStrings(dimension, "ends_with", suffix);
  }

  public static ReportFilter contains(ReportField.Key dimension, String substring) {
    return compareStrings(dimension, "contains", substring);
  }

  public static ReportFilter not(ReportFilter operand) {
    ReportFilter filter = new ReportFilter();
    filter.json.set("not", operand.json);
    return filter;
  }

  public static ReportFilter anyOf(ReportFilter... operands) {
    return combineFilters("any", operands);
  }

  public static ReportFilter allOf(ReportFilter... operands) {
    return combineFilters("all", operands);
  }

  /** Returns this filter with all of its strings matched in any case. */
  public ReportFilter ignoreCase() {
    ReportFilter filter = new ReportFilter();
    filter.json.setAll(json.deepCopy());
    filter
        .json
        .findParents("dimension")
        .forEach(leaf -> ((ObjectNode) leaf).put("ignore_case", true));
    return filter;
  }

  JsonNode toJson() {
    return json;
  }

  private static ReportFilter compareStrings(
      ReportField.Key dimension, String operator, String... values) {
    ReportFilter filter = new ReportFilter();
    Arrays.stream(values)
        .forEach(
            filter
                    .json
                    .put("dimension", dimension.getApiName())
                    .put("op", operator)
                    .putArray("values")
                ::add);
    return filter;
  }

  private static ReportFilter combineFilters(String operator, ReportFilter... operands) {
    ReportFilter filter = new ReportFilter();
    Arrays.stream(operands).map(ReportFilter::toJson).forEach(filter.json.putArray(operator)::add);
    return filter;
  }
}
