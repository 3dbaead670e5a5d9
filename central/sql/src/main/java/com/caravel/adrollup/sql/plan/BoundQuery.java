package com.caravel.adrollup.sql.plan;

import com.caravel.adrollup.sql.catalog.Table;
import com.caravel.adrollup.sql.type.SqlType;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A query that is ready to run, any number of times.
 *
 * @param columnCount exceeds every column's id
 */
public record BoundQuery(
    Plan plan,
    List<Expression> outputs,
    List<Table.Column> columns,
    List<SqlType> parameterTypes,
    int columnCount) {
  /** Visits every operator, also those of subqueries, after all that it reads. */
  public void visitAll(Consumer<Plan> operatorVisitor, Consumer<Expression> outputVisitor) {
    Set<Plan> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    visitPlan(plan, outputs, visited, operatorVisitor, outputVisitor);
  }

  private static void visitPlan(
      Plan plan,
      List<Expression> outputs,
      Set<Plan> visited,
      Consumer<Plan> operatorVisitor,
      Consumer<Expression> outputVisitor) {
    Consumer<Expression> subqueryVisitor =
        new Consumer<>() {
          @Override
          public void accept(Expression expression) {
            if (expression instanceof Expression.Subquery subquery
                && visited.add(subquery.plan())) {
              visitPlan(
                  subquery.plan(),
                  List.of(subquery.output()),
                  visited,
                  operatorVisitor,
                  outputVisitor);
            }
            expression.listOperands().forEach(this);
          }
        };
    plan.visitOperators(
        operator -> {
          operator.listExpressions().forEach(subqueryVisitor);
          operatorVisitor.accept(operator);
        });
    outputs.forEach(subqueryVisitor.andThen(outputVisitor));
  }
}
