package com.caravel.adrollup.sql.bind;

import com.caravel.adrollup.sql.catalog.Catalog;
import com.caravel.adrollup.sql.catalog.EventColumn;
import com.caravel.adrollup.sql.catalog.Table;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.parse.QuerySyntax;
import com.caravel.adrollup.sql.parse.Syntax;
import com.caravel.adrollup.sql.plan.BoundQuery;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Plan;
import com.caravel.adrollup.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a query's syntax into a plan. One instance has the common tables of one WITH. */
public final class QueryBinder {
  private static final int MAX_OUTPUT_COUNT = 1_664;

  private final Catalog catalog;
  private final Typing typing;
  private final Map<String, Supplier<Relation>> commonTables;

  private QueryBinder(
      Catalog catalog, Typing typing, Map<String, Supplier<Relation>> commonTables) {
    this.catalog = catalog;
    this.typing = typing;
    this.commonTables = commonTables;
  }

  /** Binds {@code query}. The types of parameters that are UNKNOWN or missing are inferred. */
  public static BoundQuery bindStatement(
      QuerySyntax query, List<SqlType> parameterTypes, Catalog catalog) {
    Typing typing = new Typing(parameterTypes);
    Relation relation = new QueryBinder(catalog, typing, Map.of()).bindQuery(query, null);
    List<Expression> outputs = relation.listValues().stream().map(typing::resolveUnknown).toList();
    if (outputs.size() > MAX_OUTPUT_COUNT) {
      throw SqlState.STATEMENT_TOO_COMPLEX.createError(
          "target lists can have at most %d entries".formatted(MAX_OUTPUT_COUNT));
    }
    List<Table.Column> columns =
        IntStream.range(0, outputs.size())
            .mapToObj(
                index ->
                    new Table.Column(
                        relation.fields().get(index).name(), outputs.get(index).type()))
            .toList();
    return new BoundQuery(
        relation.plan(), outputs, columns, typing.listParameterTypes(), typing.getColumnCount());
  }

  Typing getTyping() {
    return typing;
  }

  Relation bindQuery(QuerySyntax query, @Nullable Scope outer) {
    typing.countNodes(1);
    return switch (query) {
      case QuerySyntax.Select select -> new SelectBinder(this, select, outer).bindSelect(List.of());
      case QuerySyntax.RowList rows -> bindRows(rows.rows(), outer);
      case QuerySyntax.SetOperation operation -> bindSetOperation(operation, outer);
      case QuerySyntax.Ordered ordered -> bindOrdered(ordered, outer);
      case QuerySyntax.With with -> {
        QueryBinder binder = this;
        for (QuerySyntax.CommonTable table : with.tables()) {
          binder = binder.addCommonTable(table, outer);
        }
        yield binder.bindQuery(with.query(), outer);
      }
    };
  }

  /** Each reference gets its own plan, into which its conditions are pushed. */
  private QueryBinder addCommonTable(QuerySyntax.CommonTable table, @Nullable Scope outer) {
    typing.countNodes(commonTables.size());
    Map<String, Supplier<Relation>> tables = new HashMap<>(commonTables);
    tables.put(
        table.alias().name(), () -> bindDerived(table.query(), outer).applyAlias(table.alias()));
    return new QueryBinder(catalog, typing, tables);
  }

  private Relation bindOrdered(QuerySyntax.Ordered ordered, @Nullable Scope outer) {
    QuerySyntax.Select select =
        ordered.query() instanceof QuerySyntax.Select plain
            ? plain
            : new QuerySyntax.Select(
                null,
                List.of(new QuerySyntax.Item(new Syntax.Star(""), null)),
                new QuerySyntax.Derived(
                    ordered.query(), new QuerySyntax.Alias("", List.of()), false),
                null,
                null,
                null);
    Relation relation = new SelectBinder(this, select, outer).bindSelect(ordered.orderBy());
    return ordered.limit() == null && ordered.offset() == null
        ? relation
        : new Relation(
            new Plan.Limit(
                relation.plan(),
                bindCount(ordered.limit(), outer),
                bindCount(ordered.offset(), outer)),
            relation.fields());
  }

  private Expression bindCount(@Nullable Syntax count, @Nullable Scope outer) {
    return count == null
        ? new Expression.Constant(null, SqlType.INT8)
        : typing.cast(
            new ExpressionBinder(this, new Scope(List.of(), outer)).bind(count), SqlType.INT8);
  }

  private Relation bindRows(List<List<Syntax>> rowSyntax, @Nullable Scope outer) {
    List<List<Expression>> rows =
        rowSyntax.stream()
            .map(new ExpressionBinder(this, new Scope(List.of(), outer))::bindAll)
            .toList();
    List<Expression.Column> columns = createCommonColumns(rows, "VALUES lists");
    return new Relation(
        new Plan.RowList(
            rows.stream().map(row -> convertRow(row, columns)).toList(), listIds(columns)),
        IntStream.range(0, columns.size())
            .mapToObj(index -> new Scope.Field("column" + (index + 1), columns.get(index)))
            .toList());
  }

  private Relation bindSetOperation(QuerySyntax.SetOperation operation, @Nullable Scope outer) {
    Relation left = bindQuery(operation.left(), outer);
    Relation right = bindQuery(operation.right(), outer);
    List<Expression.Column> columns =
        createCommonColumns(
            List.of(left.listValues(), right.listValues()), operation.operator() + " queries");
    return new Relation(
        new Plan.SetOperation(
            operation.operator(),
            operation.isAll(),
            left.plan(),
            convertRow(left.listValues(), columns),
            right.plan(),
            convertRow(right.listValues(), columns),
            listIds(columns)),
        IntStream.range(0, columns.size())
            .mapToObj(index -> left.fields().get(index).withValue(columns.get(index)))
            .toList());
  }

  private List<Expression.Column> createCommonColumns(
      List<List<Expression>> rows, String description) {
    if (rows.stream().anyMatch(row -> row.size() != rows.getFirst().size())) {
      throw SqlState.SYNTAX_ERROR.createError(
          description + " must all have the same number of columns");
    }
    return IntStream.range(0, rows.getFirst().size())
        .mapToObj(
            index ->
                typing.createColumn(
                    Typing.findCommonType(rows.stream().map(row -> row.get(index)).toList())))
        .toList();
  }

  private List<Expression> convertRow(List<Expression> row, List<Expression.Column> columns) {
    return IntStream.range(0, row.size())
        .mapToObj(index -> typing.convert(row.get(index), columns.get(index).type()))
        .toList();
  }

  /** Binds an element of FROM. Lateral ones also see the fields of the elements on their left. */
  Relation bindSource(QuerySyntax.Source source, Scope lateralScope) {
    return switch (source) {
      case QuerySyntax.Table table -> bindTable(table).applyAlias(table.alias());
      case QuerySyntax.Derived derived ->
          bindDerived(derived.query(), derived.isLateral() ? lateralScope : lateralScope.outer())
              .applyAlias(derived.alias());
      case QuerySyntax.TableFunction function ->
          bindFunction(function, lateralScope).applyAlias(function.alias());
      case QuerySyntax.Join join -> new JoinBinder(this, join).bindJoin(lateralScope);
    };
  }

  private Relation bindDerived(QuerySyntax query, @Nullable Scope outer) {
    Relation relation = bindQuery(query, outer);
    return new Relation(
        relation.plan(),
        relation.fields().stream()
            .map(field -> field.withValue(typing.resolveUnknown(field.value())))
            .toList());
  }

  private Relation bindTable(QuerySyntax.Table reference) {
    Supplier<Relation> commonTable =
        reference.schema().isEmpty() ? commonTables.get(reference.name()) : null;
    if (commonTable != null) {
      return commonTable.get();
    }
    Table table = catalog.getTable(reference.schema(), reference.name());
    boolean isEvents = table.name().equals(Catalog.EVENTS);
    List<Expression.Column> columns =
        table.columns().stream().map(column -> typing.createColumn(column.type())).toList();
    Map<Integer, EventColumn> eventColumns = new LinkedHashMap<>();
    List<Scope.Field> fields = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      EventColumn eventColumn = isEvents ? catalog.getEventColumns().get(index) : null;
      if (eventColumn != null) {
        eventColumns.put(columns.get(index).id(), eventColumn);
      }
      fields.add(
          new Scope.Field(
              "",
              table.columns().get(index).name(),
              columns.get(index),
              eventColumn != null && eventColumn.isHidden()
                  ? Scope.Visibility.BY_NAME
                  : Scope.Visibility.ALWAYS));
    }
    return new Relation(
        isEvents
            ? new Plan.EventScan(eventColumns, List.of())
            : new Plan.TableScan(table, listIds(columns)),
        fields);
  }

  private Relation bindFunction(QuerySyntax.TableFunction function, Scope scope) {
    Expression.Call call =
        typing.createCall(
            function.call().name(),
            new ExpressionBinder(this, scope).bindAll(function.call().arguments()));
    Expression.Column value = typing.createColumn(call.type());
    Expression.Column ordinality = typing.createColumn(SqlType.INT8);
    List<Scope.Field> fields =
        List.of(
            new Scope.Field(function.alias().name(), value),
            new Scope.Field("ordinality", ordinality));
    return new Relation(
        new Plan.FunctionScan(call, value.id(), ordinality.id()),
        fields.subList(0, function.hasOrdinality() ? 2 : 1));
  }

  static List<Integer> listIds(Collection<Expression.Column> columns) {
    return columns.stream().map(Expression.Column::id).toList();
  }
}
