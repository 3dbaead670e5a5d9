package com.caravel.adrollup.sql.bind;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.function.Functions;
import com.caravel.adrollup.sql.function.SqlFunction;
import com.caravel.adrollup.sql.parse.Syntax;
import com.caravel.adrollup.sql.plan.AggregateCall;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Ordering;
import com.caravel.adrollup.sql.type.Numerics;
import com.caravel.adrollup.sql.type.SqlType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the names and types of the expressions of one SELECT. */
final class ExpressionBinder {
  private final QueryBinder queries;
  private final Typing typing;
  private final Scope scope;
  private final Map<AggregateCall, Expression.Column> aggregates = new LinkedHashMap<>();
  private final Map<WindowCall, Expression.Column> windows = new LinkedHashMap<>();
  private final Map<Expression.Call, Expression.Column> setCalls = new LinkedHashMap<>();
  private boolean allowsAggregates;
  private boolean allowsWindows;

  record WindowCall(
      AggregateCall call,
      List<Expression> partitionBy,
      List<Ordering> orderBy,
      Syntax.Frame frame) {}

  ExpressionBinder(QueryBinder queries, Scope scope) {
    this.queries = queries;
    this.scope = scope;
    typing = queries.getTyping();
  }

  /** Returns the calls that have been replaced by columns, which the caller must compute. */
  Map<AggregateCall, Expression.Column> getAggregates() {
    return aggregates;
  }

  Map<WindowCall, Expression.Column> getWindows() {
    return windows;
  }

  Map<Expression.Call, Expression.Column> getSetCalls() {
    return setCalls;
  }

  /** Binds an expression of a clause in which aggregates, or windows and sets, may be allowed. */
  Expression bindInClause(Syntax syntax, boolean hasAggregates, boolean hasWindows) {
    boolean hadAggregates = allowsAggregates;
    boolean hadWindows = allowsWindows;
    allowsAggregates = hasAggregates;
    allowsWindows = hasWindows;
    Expression result = bind(syntax);
    allowsAggregates = hadAggregates;
    allowsWindows = hadWindows;
    return result;
  }

  List<Expression> bindConditions(@Nullable Syntax syntax, boolean hasAggregates) {
    return syntax == null
        ? List.of()
        : typing.convert(bindInClause(syntax, hasAggregates, false), SqlType.BOOL).listConjuncts();
  }

  Expression bind(Syntax syntax) {
    typing.countNodes(1);
    return switch (syntax) {
      case Syntax.Literal literal -> new Expression.Constant(literal.value(), literal.type());
      case Syntax.Name name -> {
        Expression value = scope.resolveName(name);
        typing.countNodes(value.nodeCount());
        yield value;
      }
      case Syntax.Parameter parameter -> typing.createParameter(parameter.index());
      case Syntax.Operation operation -> bindOperation(operation.operator(), operation.operands());
      case Syntax.Quantified test -> bindQuantified(test);
      case Syntax.Call call -> bindCall(call);
      case Syntax.Cast cast -> bindCast(cast);
      case Syntax.FieldAccess access -> bindFieldAccess(access);
      case Syntax.Subquery subquery -> bindSubquery(Expression.Subquery.Kind.SCALAR, subquery);
      case Syntax.Star _ -> throw SqlException.unsupported("a star inside an expression");
    };
  }

  List<Expression> bindAll(List<Syntax> list) {
    return list.stream().map(this::bind).toList();
  }

  private Expression bindOperation(String operator, List<Syntax> operands) {
    if (operator.equals("EXISTS") && operands.getFirst() instanceof Syntax.Subquery subquery) {
      return bindSubquery(Expression.Subquery.Kind.EXISTS, subquery);
    }
    if (operator.equals("IN")) {
      return bindIn(operands.getFirst(), operands.subList(1, operands.size()));
    }
    if (operands.size() == 2
        && List.of("=", "<>").contains(operator)
        && isRow(operands.getFirst())
        && isRow(operands.getLast())) {
      List<Syntax> left = ((Syntax.Call) operands.getFirst()).arguments();
      List<Syntax> right = ((Syntax.Call) operands.getLast()).arguments();
      if (left.size() != right.size()) {
        throw SqlState.SYNTAX_ERROR.createError("unequal number of entries in row expressions");
      }
      return bindOperation(
          operator.equals("=") ? "AND" : "OR",
          IntStream.range(0, left.size())
              .<Syntax>mapToObj(
                  index -> new Syntax.Operation(operator, left.get(index), right.get(index)))
              .toList());
    }
    return typing.createCall(operator, bindAll(operands));
  }

  private Expression bindIn(Syntax operand, List<Syntax> elements) {
    if (isRow(operand)) {
      return bindOperation(
          "OR",
          elements.stream()
              .<Syntax>map(element -> new Syntax.Operation("=", operand, element))
              .toList());
    }
    Expression value = bind(operand);
    List<Expression> values = bindAll(elements);
    SqlType type = Typing.findCommonType(Stream.concat(Stream.of(value), values.stream()).toList());
    if (type.findArrayType() == null) {
      return typing.createCall(
          "OR",
          values.stream()
              .<Expression>map(element -> typing.createCall("=", List.of(value, element)))
              .toList());
    }
    return createQuantified(
        "=",
        false,
        value,
        typing.createCall(
            "ARRAY", values.stream().map(element -> typing.convert(element, type)).toList()));
  }

  private Expression bindQuantified(Syntax.Quantified test) {
    return createQuantified(
        test.operator(),
        test.isAll(),
        bind(test.operand()),
        test.elements() instanceof Syntax.Subquery subquery
            ? bindSubquery(Expression.Subquery.Kind.ARRAY, subquery)
            : bind(test.elements()));
  }

  private Expression createQuantified(
      String operator, boolean isAll, Expression operand, Expression elements) {
    SqlFunction comparison =
        Functions.resolveFunction(
            operator,
            List.of(
                operand.type(),
                elements.type() == SqlType.UNKNOWN
                    ? SqlType.UNKNOWN
                    : elements.type().getElementType()));
    if (comparison.resultType() != SqlType.BOOL) {
      throw SqlState.DATATYPE_MISMATCH.createError(
          "the operator " + operator + " of ANY or ALL must yield boolean");
    }
    return new Expression.Quantified(
        comparison,
        isAll,
        typing.convert(operand, comparison.parameterTypes().getFirst()),
        typing.convert(elements, comparison.parameterTypes().getLast().getArrayType()));
  }

  private Expression bindSubquery(Expression.Subquery.Kind kind, Syntax.Subquery subquery) {
    Relation relation = queries.bindQuery(subquery.query(), scope);
    if (kind == Expression.Subquery.Kind.EXISTS) {
      return Expression.Subquery.of(
          kind, relation.plan(), new Expression.Constant(true, SqlType.BOOL));
    }
    if (relation.fields().size() != 1) {
      throw SqlState.SYNTAX_ERROR.createError("subquery must return only one column");
    }
    return Expression.Subquery.of(
        kind, relation.plan(), typing.resolveUnknown(relation.listValues().getFirst()));
  }

  private Expression bindCast(Syntax.Cast cast) {
    if (cast.operand() instanceof Syntax.Operation array
        && array.operator().equals("ARRAY")
        && array.operands().isEmpty()
        && cast.type().isArray()) {
      return new Expression.Constant(List.of(), cast.type());
    }
    Expression value = typing.cast(bind(cast.operand()), cast.type());
    List<Long> modifiers = cast.modifiers();
    if (modifiers.isEmpty()) {
      return value;
    }
    if (cast.type() == SqlType.VARCHAR) {
      return typing.cast(
          typing.createCall(
              "left", List.of(value, new Expression.Constant(modifiers.getFirst(), SqlType.INT4))),
          SqlType.VARCHAR);
    }
    long scale = modifiers.size() == 2 ? modifiers.getLast() : 0;
    return Expression.Call.of(
        new SqlFunction(
            "numeric" + modifiers,
            List.of(SqlType.NUMERIC),
            SqlType.NUMERIC,
            SqlFunction.Form.STRICT,
            call -> {
              BigDecimal rounded =
                  Numerics.round((BigDecimal) call.get(0), scale, RoundingMode.HALF_UP);
              if (rounded.signum() != 0
                  && rounded.precision() - rounded.scale() > modifiers.getFirst() - scale) {
                throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.createError("numeric field overflow");
              }
              return rounded;
            }),
        List.of(value));
  }

  /** The only records are those of {@code _pg_expandarray}: an element x, and its position n. */
  private Expression bindFieldAccess(Syntax.FieldAccess access) {
    Expression record = bind(access.operand());
    int index = List.of("x", "n").indexOf(access.fieldName());
    if (record.type() != SqlType.RECORD || index < 0) {
      throw SqlException.unsupported("the field access ." + access.fieldName());
    }
    return Expression.Call.of(
        new SqlFunction(
            "." + access.fieldName(),
            List.of(SqlType.RECORD),
            SqlType.INT4,
            SqlFunction.Form.STRICT,
            call -> ((List<?>) call.get(0)).get(index)),
        List.of(record));
  }

  private Expression bindCall(Syntax.Call call) {
    if (call.window() != null) {
      return bindWindow(call, call.window());
    }
    if (AggregateTypes.isAggregate(call.name())) {
      return bindAggregate(call);
    }
    if (call.name().equals("array")
        && call.arguments().size() == 1
        && call.arguments().getFirst() instanceof Syntax.Subquery subquery) {
      return bindSubquery(Expression.Subquery.Kind.ARRAY, subquery);
    }
    if (isRow(call)) {
      throw SqlException.unsupported(
          "a row in this position", "Compare the columns separately, or use a join.");
    }
    Expression.Call result = typing.createCall(call.name(), bindAll(call.arguments()));
    if (call.isDistinct() || call.filter() != null || !call.orderBy().isEmpty()) {
      throw SqlState.SYNTAX_ERROR.createError(call.name() + " is not an aggregate function");
    }
    if (result.function().form() != SqlFunction.Form.SET) {
      return result;
    }
    if (!allowsWindows) {
      throw SqlException.unsupported(
          "the set-returning function " + call.name() + " in this position", "Call it in FROM.");
    }
    return setCalls.computeIfAbsent(result, _ -> typing.createColumn(result.type()));
  }

  private Expression bindAggregate(Syntax.Call call) {
    if (!allowsAggregates) {
      throw SqlState.GROUPING_ERROR.createError(
          "the aggregate function " + call.name() + " is not allowed here");
    }
    AggregateCall aggregate = createAggregateCall(call, false);
    Set<Integer> readIds =
        aggregate.listExpressions().stream()
            .flatMap(value -> value.collectColumns().stream())
            .collect(Collectors.toSet());
    if (!readIds.isEmpty()
        && scope.outer() != null
        && scope.fields().stream().noneMatch(field -> field.value().readsAny(readIds))) {
      throw SqlException.unsupported("an aggregate of only an enclosing query's columns");
    }
    return aggregates.computeIfAbsent(aggregate, _ -> typing.createColumn(aggregate.type()));
  }

  private Expression bindWindow(Syntax.Call call, Syntax.Window window) {
    if (!allowsWindows
        || call.name().equals("grouping")
        || window.frame().start() == Syntax.Frame.UNBOUNDED
        || window.frame().end() == -Syntax.Frame.UNBOUNDED) {
      throw SqlState.WINDOWING_ERROR.createError(
          "the window function " + call.name() + " is not allowed here, or has an invalid frame");
    }
    if (call.isDistinct() || !call.orderBy().isEmpty()) {
      throw SqlException.unsupported("DISTINCT or ORDER BY in the arguments of a window function");
    }
    WindowCall windowCall =
        new WindowCall(
            createAggregateCall(call, true),
            window.partitionBy().stream()
                .map(key -> typing.resolveUnknown(bindInClause(key, true, false)))
                .toList(),
            bindOrderings(window.orderBy(), true),
            window.frame());
    return windows.computeIfAbsent(windowCall, _ -> typing.createColumn(windowCall.call().type()));
  }

  private AggregateCall createAggregateCall(Syntax.Call call, boolean hasAggregates) {
    List<Expression> arguments =
        call.name().equals("count") && call.arguments().equals(List.of(new Syntax.Star("")))
            ? List.of()
            : call.arguments().stream()
                .map(argument -> bindInClause(argument, hasAggregates, false))
                .toList();
    List<SqlType> signature = AggregateTypes.resolveSignature(call.name(), arguments);
    Syntax filter = call.filter();
    return new AggregateCall(
        call.name(),
        IntStream.range(0, arguments.size())
            .mapToObj(index -> typing.convert(arguments.get(index), signature.get(index)))
            .toList(),
        call.isDistinct(),
        bindOrderings(call.orderBy(), hasAggregates),
        filter == null
            ? null
            : typing.convert(bindInClause(filter, hasAggregates, false), SqlType.BOOL),
        signature.getLast());
  }

  private List<Ordering> bindOrderings(List<Syntax.Order> orders, boolean hasAggregates) {
    return orders.stream()
        .map(
            order ->
                new Ordering(
                    typing.resolveUnknown(bindInClause(order.key(), hasAggregates, false)),
                    order.isDescending(),
                    order.hasNullsFirst()))
        .toList();
  }

  static boolean isRow(Syntax syntax) {
    return syntax instanceof Syntax.Call call && call.name().equals("row");
  }
}
