package com.caravel.adrollup.sql.bind;

import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.parse.QuerySyntax;
import com.caravel.adrollup.sql.parse.Syntax;
import com.caravel.adrollup.sql.plan.AggregateCall;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Ordering;
import com.caravel.adrollup.sql.plan.Plan;
import com.caravel.adrollup.sql.type.SqlType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds one SELECT, and orders its operators as SQL evaluates its clauses. */
final class SelectBinder {
  private static final int MAX_GROUPING_SETS = 4_096;

  private final Typing typing;
  private final QuerySyntax.Select select;
  private final Scope scope;
  private final ExpressionBinder binder;
  private final List<Scope.Field> outputs = new ArrayList<>();
  private final List<Expression> groupKeys = new ArrayList<>();
  private Plan plan;

  /** The column of each key of the last grouping, by which later expressions read it. */
  private Map<Expression, Expression.Column> keyColumns = Map.of();

  /** The columns that the last grouping has removed. */
  private Set<Integer> ungroupedIds = Set.of();

  SelectBinder(QueryBinder queries, QuerySyntax.Select select, @Nullable Scope outer) {
    this.select = select;
    typing = queries.getTyping();
    Relation source =
        select.from() == null
            ? new Relation(new Plan.RowList(List.of(List.of()), List.of()), List.of())
            : queries.bindSource(select.from(), new Scope(List.of(), outer));
    plan = source.plan();
    scope = new Scope(source.fields(), outer);
    binder = new ExpressionBinder(queries, scope);
  }

  Relation bindSelect(List<Syntax.Order> orders) {
    plan = ConditionPushdown.addConditions(plan, binder.bindConditions(select.where(), false));
    select.items().forEach(this::addOutputs);
    List<Expression> having = binder.bindConditions(select.having(), true);
    List<Ordering> orderBy = new ArrayList<>();
    orders.forEach(
        order ->
            orderBy.add(
                new Ordering(
                    bindSortKey(order.key()), order.isDescending(), order.hasNullsFirst())));
    List<Expression> distinctOn =
        Objects.requireNonNullElse(select.distinctOn(), List.<Syntax>of()).stream()
            .map(this::bindSortKey)
            .toList();
    if (select.groupBy() != null || select.having() != null || !binder.getAggregates().isEmpty()) {
      List<Set<Integer>> sets =
          bindGroupingProduct(Objects.requireNonNullElse(select.groupBy(), List.of()));
      addAggregate(groupKeys, sets, binder.getAggregates());
      plan = ConditionPushdown.addConditions(plan, regroupAll(having));
    }
    addWindowsAndSets();
    regroupOutputs(orderBy);
    distinctOn = regroupAll(distinctOn);
    if (select.distinctOn() != null && distinctOn.isEmpty()) {
      outputs.replaceAll(field -> field.withValue(typing.resolveUnknown(field.value())));
      List<Expression> keys = outputs.stream().map(Scope.Field::value).distinct().toList();
      if (!keys.containsAll(Ordering.listKeys(orderBy))) {
        throw SqlState.INVALID_COLUMN_REFERENCE.createError(
            "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
      }
      addAggregate(
          keys,
          List.of(IntStream.range(0, keys.size()).boxed().collect(Collectors.toSet())),
          Map.of());
      regroupOutputs(orderBy);
    }
    plan = orderBy.isEmpty() ? plan : new Plan.Sort(plan, orderBy);
    return new Relation(
        distinctOn.isEmpty() ? plan : new Plan.DistinctOn(plan, distinctOn), outputs);
  }

  private void addOutputs(QuerySyntax.Item item) {
    if (item.expression() instanceof Syntax.Star star) {
      scope
          .expandStar(star.qualifier())
          .forEach(
              field -> {
                typing.countNodes(field.value().nodeCount());
                outputs.add(new Scope.Field(field.name(), field.value()));
              });
    } else {
      outputs.add(
          new Scope.Field(
              item.alias() == null ? inferName(item.expression()) : item.alias(),
              binder.bindInClause(item.expression(), true, true)));
    }
  }

  private static String inferName(Syntax syntax) {
    return switch (syntax) {
      case Syntax.Name name -> name.name();
      case Syntax.Call call -> call.name();
      case Syntax.FieldAccess access -> access.fieldName();
      case Syntax.Cast cast ->
          inferName(cast.operand()).matches("\\?column\\?|case")
                  || (cast.operand() instanceof Syntax.Cast inner
                      && inferName(inner).equals(inner.type().getCatalogName()))
              ? cast.type().getCatalogName().replace("_", "")
              : inferName(cast.operand());
      case Syntax.Operation operation when operation.operator().equals("SUBSCRIPT") ->
          inferName(operation.operands().getFirst());
      case Syntax.Operation operation
          when operation.operator().equals("CASE")
              && operation.operands().getLast() instanceof Syntax.Name name ->
          name.name();
      case Syntax.Operation operation
          when List.of("CASE", "ARRAY", "EXISTS").contains(operation.operator()) ->
          operation.operator().toLowerCase(Locale.ROOT);
      case Syntax.Subquery subquery
          when (subquery.query() instanceof QuerySyntax.Ordered ordered
                  ? ordered.query()
                  : subquery.query())
              instanceof QuerySyntax.Select inner ->
          Objects.requireNonNullElseGet(
              inner.items().getFirst().alias(),
              () -> inferName(inner.items().getFirst().expression()));
      default -> "?column?";
    };
  }

  /** Returns the output that {@code key} selects by its position or name, or null. */
  private @Nullable Expression findOutput(Syntax key) {
    if (key instanceof Syntax.Literal literal) {
      if (!(literal.value() instanceof Long position)
          || position < 1
          || position > outputs.size()) {
        throw SqlState.INVALID_COLUMN_REFERENCE.createError(
            "position %s is not in select list".formatted(literal.value()));
      }
      return outputs.get(position.intValue() - 1).value();
    }
    return key instanceof Syntax.Name name && name.qualifier().isEmpty()
        ? new Scope(
                outputs.stream()
                    .filter(field -> field.name().equals(name.name()))
                    .distinct()
                    .toList(),
                null)
            .findLocal(name)
        : null;
  }

  private Expression bindSortKey(Syntax key) {
    Expression output = findOutput(key);
    return typing.resolveUnknown(output == null ? binder.bindInClause(key, true, true) : output);
  }

  /** In GROUP BY, a name selects an output only if no input column has it. */
  private int bindGroupKey(Syntax syntax) {
    Expression output =
        syntax instanceof Syntax.Name name && scope.findLocal(name) != null
            ? null
            : findOutput(syntax);
    Expression key =
        typing.resolveUnknown(output == null ? binder.bindInClause(syntax, false, false) : output);
    if (Stream.of(binder.getAggregates(), binder.getWindows(), binder.getSetCalls())
        .anyMatch(calls -> key.readsAny(QueryBinder.listIds(calls.values())))) {
      throw SqlState.GROUPING_ERROR.createError(
          "aggregate, window and set-returning functions are not allowed in GROUP BY");
    }
    outputs.replaceAll(field -> field.value().equals(output) ? field.withValue(key) : field);
    if (!groupKeys.contains(key)) {
      groupKeys.add(key);
    }
    return groupKeys.indexOf(key);
  }

  private List<Set<Integer>> bindGroupingProduct(List<Syntax> elements) {
    return multiplySets(elements.stream().map(this::bindGroupingElement).toList());
  }

  private List<Set<Integer>> bindGroupingElement(Syntax element) {
    List<Syntax> parts = element instanceof Syntax.Call call ? call.arguments() : List.of();
    return switch (element instanceof Syntax.Call call ? call.name() : "") {
      case "row" -> bindGroupingProduct(parts);
      case "grouping sets" ->
          parts.stream().flatMap(part -> bindGroupingElement(part).stream()).toList();
      case "rollup" ->
          IntStream.rangeClosed(0, parts.size())
              .boxed()
              .flatMap(
                  omitted -> bindGroupingProduct(parts.subList(0, parts.size() - omitted)).stream())
              .toList();
      case "cube" ->
          multiplySets(
              parts.stream()
                  .map(part -> List.of(bindGroupingElement(part).getFirst(), Set.<Integer>of()))
                  .toList());
      default -> List.of(Set.of(bindGroupKey(element)));
    };
  }

  private List<Set<Integer>> multiplySets(List<List<Set<Integer>>> factors) {
    List<Set<Integer>> product = List.of(Set.of());
    for (List<Set<Integer>> factor : factors) {
      if ((long) product.size() * factor.size() > MAX_GROUPING_SETS) {
        throw SqlState.STATEMENT_TOO_COMPLEX.createError(
            "too many grouping sets present (maximum %d)".formatted(MAX_GROUPING_SETS));
      }
      typing.countNodes(product.size() * factor.size());
      product =
          product.stream()
              .flatMap(
                  left ->
                      factor.stream()
                          .map(
                              right ->
                                  Stream.concat(left.stream(), right.stream())
                                      .collect(Collectors.toSet())))
              .toList();
    }
    return product;
  }

  private void addAggregate(
      List<Expression> keys, List<Set<Integer>> sets, Map<AggregateCall, Expression.Column> calls) {
    if (calls.keySet().stream()
        .anyMatch(call -> call.hasName("grouping") && !keys.containsAll(call.arguments()))) {
      throw SqlState.GROUPING_ERROR.createError(
          "arguments to GROUPING must be grouping expressions");
    }
    Set<Integer> inputIds = plan.collectColumns();
    keyColumns = new LinkedHashMap<>();
    keys.forEach(
        key ->
            keyColumns.put(
                key,
                key instanceof Expression.Column column && inputIds.contains(column.id())
                    ? column
                    : typing.createColumn(key.type())));
    List<Integer> keyIds = QueryBinder.listIds(keyColumns.values());
    plan =
        new Plan.Aggregate(
            plan,
            keys,
            keyIds,
            sets,
            List.copyOf(calls.keySet()),
            QueryBinder.listIds(calls.values()));
    keyIds.forEach(inputIds::remove);
    ungroupedIds = inputIds;
  }

  private void addWindowsAndSets() {
    binder
        .getWindows()
        .forEach(
            (window, column) -> {
              plan =
                  new Plan.Window(
                      plan,
                      window.call().substitute(keyColumns),
                      regroupAll(window.partitionBy()),
                      window.orderBy().stream()
                          .map(ordering -> ordering.substitute(keyColumns))
                          .toList(),
                      window.frame(),
                      column.id());
              plan.listExpressions().forEach(this::checkGrouped);
            });
    Plan sets = null;
    List<Expression> positions = new ArrayList<>();
    for (Map.Entry<Expression.Call, Expression.Column> entry : binder.getSetCalls().entrySet()) {
      Expression.Column position = typing.createColumn(SqlType.INT8);
      Plan scan =
          new Plan.FunctionScan(
              Expression.Call.of(entry.getKey().function(), regroupAll(entry.getKey().arguments())),
              entry.getValue().id(),
              position.id());
      typing.countNodes(positions.size());
      // Several calls advance together, until the longest has ended.
      sets =
          sets == null
              ? scan
              : new Plan.Join(
                  QuerySyntax.JoinType.FULL,
                  sets,
                  scan,
                  List.of(
                      typing.createCall(
                          "=", List.of(typing.createCall("coalesce", positions), position))));
      positions.add(position);
    }
    plan = sets == null ? plan : new Plan.Join(QuerySyntax.JoinType.INNER, plan, sets, List.of());
  }

  private void regroupOutputs(List<Ordering> orderBy) {
    outputs.replaceAll(
        field -> field.withValue(checkGrouped(field.value().substitute(keyColumns))));
    orderBy.replaceAll(ordering -> ordering.substitute(keyColumns));
    Ordering.listKeys(orderBy).forEach(this::checkGrouped);
  }

  private List<Expression> regroupAll(List<Expression> values) {
    return values.stream().map(value -> checkGrouped(value.substitute(keyColumns))).toList();
  }

  private Expression checkGrouped(Expression value) {
    if (value.readsAny(ungroupedIds)) {
      Set<Integer> ids = value.collectColumns();
      ids.retainAll(ungroupedIds);
      throw SqlState.GROUPING_ERROR.createError(
          "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function"
              .formatted(
                  scope.fields().stream()
                      .filter(field -> field.value().readsAny(ids))
                      .map(Scope.Field::name)
                      .findFirst()
                      .orElse("?")));
    }
    return value;
  }
}
