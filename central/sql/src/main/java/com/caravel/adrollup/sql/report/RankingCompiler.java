package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.QueryLimits;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.sql.catalog.EventColumn;
import com.caravel.adrollup.sql.function.Functions;
import com.caravel.adrollup.sql.plan.AggregateCall;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Frame;
import com.caravel.adrollup.sql.plan.Ordering;
import com.caravel.adrollup.sql.plan.Plan;
import com.caravel.adrollup.sql.type.Numerics;
import com.caravel.adrollup.sql.type.SqlType;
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
  private final Plan.EventScan scan;
  private final Frame frame;
  private final Map<Expression, String> fieldsByKey;

  /** {@code fieldsByKey} has the report's field for keys of {@code aggregate}. */
  RankingCompiler(
      Plan.Aggregate aggregate,
      Plan.EventScan scan,
      Frame frame,
      Map<Expression, String> fieldsByKey) {
    this.aggregate = aggregate;
    this.scan = scan;
    this.frame = frame;
    this.fieldsByKey = fieldsByKey;
  }

  void addRanking(ObjectNode request, RowDemand demand) {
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
    for (Ordering ordering : demand.orderBy()) {
      String field = findField(ordering.key());
      if (field == null) {
        return;
      }
      directions.putIfAbsent(field, ordering.isDescending());
    }
    directions.forEach(
        (field, isDescending) ->
            request
                .withArrayProperty("order_by")
                .addObject()
                .put("field", field)
                .put("direction", isDescending ? "desc" : "asc"));
    demand.sortAction().run();
    if (having.size() == demand.conditions().size() && demand.rowCount() < ReportQuery.NO_LIMIT) {
      request.put("limit", Math.max(1, (int) demand.rowCount()));
    }
  }

  private @Nullable ObjectNode compileCondition(Expression condition) {
    if (!(condition instanceof Expression.Call call)
        || !OPERATORS.containsKey(call.function().name())) {
      return null;
    }
    int boundIndex = call.getArgument(1).isConstant() ? 1 : 0;
    Expression sum = call.getArgument(1 - boundIndex);
    String metric =
        sum.readsAny(aggregate.callIds()) && !sum.type().isFloat() ? findField(sum) : null;
    Object bound =
        metric != null && call.getArgument(boundIndex).isConstant()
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

  /**
   * Returns the report's field that has the same values as {@code value}, or null. No sum is null.
   */
  private @Nullable String findField(Expression value) {
    if (value instanceof Expression.Call call) {
      boolean keepsValue =
          call.hasName("coalesce")
              || (call.hasName(Functions.CAST)
                  && (call.type() == SqlType.NUMERIC || call.type() == SqlType.INT8));
      return keepsValue
              && call.getArgument(0).type().getCategory() == SqlType.Category.NUMBER
              && !call.type().isFloat()
          ? findField(call.getArgument(0))
          : null;
    }
    int id = value instanceof Expression.Column column ? column.id() : -1;
    if (!aggregate.callIds().contains(id)) {
      return aggregate.keyIds().contains(id)
          ? fieldsByKey.get(aggregate.keys().get(aggregate.keyIds().indexOf(id)))
          : null;
    }
    AggregateCall call = aggregate.calls().get(aggregate.callIds().indexOf(id));
    if (call.isDistinct() || call.filter() != null) {
      return null;
    }
    if (call.hasName("count")) {
      return call.arguments().isEmpty()
              || (call.arguments().getFirst() instanceof Expression.Constant constant
                  && constant.value() != null)
          ? Metric.EVENTS.getFieldName()
          : null;
    }
    EventColumn column = call.hasName("sum") ? scan.findColumn(call.arguments().getFirst()) : null;
    return column != null
            && (column.kind() == EventColumn.Kind.AMOUNT || column.kind() == EventColumn.Kind.COUNT)
        ? column.name()
        : null;
  }
}
