package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.query.QueryLimits;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Frame;
import com.caravel.adrollup.sql.plan.Ordering;
import com.caravel.adrollup.sql.plan.Plan;
import com.caravel.adrollup.sql.type.Numerics;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Adds HAVING, ORDER BY and LIMIT to a report whose rows are exactly the groups of an aggregate.
 * The plan's own operators still apply them, so a request may express only a part.
 */
final class RankingCompiler {
  private static final Map<String, String> OPERATORS =
      Map.of("<", "lt", "<=", "lte", ">", "gt", ">=", "gte", "=", "eq", "<>", "ne");
  private static final int MAX_BOUND_DIGITS = 60;

  private final Plan.Aggregate aggregate;
  private final MetricCompiler metrics;
  private final Frame frame;
  private final Map<Expression, String> fieldsByKey;

  /** {@code fieldsByKey} has the report's field for keys of {@code aggregate}. */
  RankingCompiler(
      Plan.Aggregate aggregate,
      Plan.EventScan scan,
      Frame frame,
      Map<Expression, String> fieldsByKey) {
    this.aggregate = aggregate;
    metrics = new MetricCompiler(aggregate, scan, frame);
    this.frame = frame;
    this.fieldsByKey = fieldsByKey;
  }

  /**
   * Returns true if the report has only candidates for the demanded rows. If they do not suffice,
   * the aggregate is read again.
   */
  boolean addRanking(ObjectNode request, RowDemand demand) {
    List<ObjectNode> having =
        demand.conditions().stream()
            .map(this::compileCondition)
            .filter(Objects::nonNull)
            .limit(QueryLimits.MAX_HAVING_CONDITIONS)
            .toList();
    if (!having.isEmpty()) {
      request.putArray("having").addAll(having);
    }
    Map<String, Boolean> directions = new LinkedHashMap<>();
    int keyCount = 0;
    for (Ordering ordering : demand.orderBy()) {
      String equalField = findField(ordering.key());
      String field = equalField != null ? equalField : metrics.findOrderingFormula(ordering.key());
      if (field != null) {
        directions.putIfAbsent(field, ordering.isDescending());
        keyCount++;
      }
      // The report would order the rows that tie on this key by their sums, not by the next key.
      if (equalField == null) {
        break;
      }
    }
    boolean hasAllKeys = keyCount == demand.orderBy().size();
    long rowCount = hasAllKeys ? demand.rowCount() : demand.getCandidateCount();
    boolean hasLimit =
        having.size() == demand.conditions().size() && rowCount < ReportQuery.NO_LIMIT;
    if (!hasAllKeys && (keyCount == 0 || !hasLimit)) {
      return false;
    }
    directions.forEach(
        (field, isDescending) ->
            request
                .withArrayProperty("order_by")
                .addObject()
                .put("field", MetricCompiler.isCompound(field) ? addFormula(request, field) : field)
                .put("direction", isDescending ? "desc" : "asc"));
    demand.sortListener().accept(keyCount);
    if (hasLimit) {
      request.put("limit", Math.max(1, (int) rowCount));
    }
    return !hasAllKeys;
  }

  /** Defines a metric in {@code request}, and returns its name. */
  private static String addFormula(ObjectNode request, String formula) {
    ArrayNode definitions = request.withArrayProperty("metrics");
    String name = "sql_sort_key_" + definitions.size();
    definitions.addObject().put("name", name).put("formula", formula);
    return name;
  }

  private @Nullable ObjectNode compileCondition(Expression condition) {
    if (!(condition instanceof Expression.Call call)
        || !OPERATORS.containsKey(call.function().name())) {
      return null;
    }
    int boundIndex = call.getArgument(1).isConstant() ? 1 : 0;
    Expression sum = call.getArgument(1 - boundIndex);
    String metric =
        sum.readsAny(aggregate.callIds()) && !sum.type().isFloat()
            ? metrics.findEqualFormula(sum)
            : null;
    Object bound =
        metric != null
                && !MetricCompiler.isCompound(metric)
                && call.getArgument(boundIndex).isConstant()
            ? frame.evaluate(call.getArgument(boundIndex))
            : null;
    if (bound == null || Numerics.toDecimal(bound).toPlainString().length() > MAX_BOUND_DIGITS) {
      return null;
    }
    return Json.MAPPER
        .createObjectNode()
        .put("metric", metric)
        .put("value", Numerics.toDecimal(bound))
        .put(
            "op",
            OPERATORS.get(
                boundIndex == 1
                    ? call.function().name()
                    : TimeThresholds.mirrorOperator(call.function().name())));
  }

  /** Returns the report's key, metric or formula that has the values of {@code value}, or null. */
  private @Nullable String findField(Expression value) {
    if (value instanceof Expression.Call call && MetricCompiler.keepsValue(call)) {
      return findField(call.getArgument(0));
    }
    int keyIndex =
        value instanceof Expression.Column column ? aggregate.keyIds().indexOf(column.id()) : -1;
    return keyIndex < 0
        ? metrics.findEqualFormula(value)
        : fieldsByKey.get(aggregate.keys().get(keyIndex));
  }
}
