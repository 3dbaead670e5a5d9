package com.caravel.adrollup.sql.bind;

import com.caravel.adrollup.sql.parse.QuerySyntax;
import com.caravel.adrollup.sql.parse.Syntax;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Plan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Binds one join. */
final class JoinBinder {
  private final QueryBinder queries;
  private final Typing typing;
  private final QuerySyntax.Join join;

  JoinBinder(QueryBinder queries, QuerySyntax.Join join) {
    this.queries = queries;
    this.join = join;
    typing = queries.getTyping();
  }

  Relation bindJoin(Scope lateralScope) {
    Relation left =
        materializeIf(join.type().keepsRight(), queries.bindSource(join.left(), lateralScope));
    Scope rightScope =
        join.type().keepsRight()
            ? lateralScope
            : new Scope(concatenate(lateralScope.fields(), left.fields()), lateralScope.outer());
    Relation right =
        materializeIf(join.type().keepsLeft(), queries.bindSource(join.right(), rightScope));
    List<Scope.Field> allFields = concatenate(left.fields(), right.fields());
    typing.countNodes(allFields.size());
    List<Expression> conditions =
        new ArrayList<>(
            new ExpressionBinder(queries, new Scope(allFields, lateralScope.outer()))
                .bindConditions(join.condition(), false));
    Scope leftColumns = new Scope(left.fields(), null);
    Scope rightColumns = new Scope(right.fields(), null);
    List<String> mergedNames =
        !join.isNatural()
            ? join.usingColumns()
            : leftColumns.expandStar("").stream()
                .map(Scope.Field::name)
                .filter(name -> rightColumns.findLocal(new Syntax.Name("", name)) != null)
                .toList();
    List<Scope.Field> fields = new ArrayList<>();
    for (String name : mergedNames) {
      List<Expression> pair =
          List.of(
              leftColumns.resolveName(new Syntax.Name("", name)),
              rightColumns.resolveName(new Syntax.Name("", name)));
      conditions.add(typing.createCall("=", pair));
      fields.add(
          new Scope.Field(
              name,
              join.type() == QuerySyntax.JoinType.FULL
                  ? typing.createCall("coalesce", pair)
                  : typing.convert(
                      pair.get(join.type().keepsRight() ? 1 : 0), Typing.findCommonType(pair))));
    }
    allFields.forEach(
        field ->
            fields.add(
                mergedNames.contains(field.name())
                    ? new Scope.Field(
                        field.qualifier(), field.name(), field.value(), Scope.Visibility.QUALIFIED)
                    : field));
    return new Relation(
        ConditionPushdown.createJoin(join.type(), left.plan(), right.plan(), conditions), fields);
  }

  /** Computes the fields below an outer join, so that they are null in an unmatched row. */
  private Relation materializeIf(boolean isNullable, Relation relation) {
    if (!isNullable) {
      return relation;
    }
    Set<Integer> ownIds = relation.plan().collectColumns();
    Map<Expression, Expression.Column> columns = new LinkedHashMap<>();
    List<Scope.Field> fields =
        relation.fields().stream()
            .map(
                field ->
                    field.value() instanceof Expression.Column column
                            && ownIds.contains(column.id())
                        ? field
                        : field.withValue(
                            columns.computeIfAbsent(
                                field.value(), value -> typing.createColumn(value.type()))))
            .toList();
    return columns.isEmpty()
        ? relation
        : new Relation(
            new Plan.Projection(
                relation.plan(),
                List.copyOf(columns.keySet()),
                QueryBinder.listIds(columns.values())),
            fields);
  }

  private static List<Scope.Field> concatenate(List<Scope.Field> first, List<Scope.Field> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
