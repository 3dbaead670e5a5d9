package com.caravel.adrollup.sql.parse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query as it was written, before names and types are resolved. */
public sealed interface QuerySyntax {
  /**
   * A SELECT.
   *
   * @param distinctOn null without DISTINCT, and empty for DISTINCT over all columns
   * @param groupBy null without GROUP BY
   */
  record Select(
      @Nullable List<Syntax> distinctOn,
      List<Item> items,
      @Nullable Source from,
      @Nullable Syntax where,
      @Nullable List<Syntax> groupBy,
      @Nullable Syntax having)
      implements QuerySyntax {}

  record RowList(List<List<Syntax>> rows) implements QuerySyntax {}

  record SetOperation(SetOperator operator, boolean isAll, QuerySyntax left, QuerySyntax right)
      implements QuerySyntax {}

  record Ordered(
      QuerySyntax query,
      List<Syntax.Order> orderBy,
      @Nullable Syntax limit,
      @Nullable Syntax offset)
      implements QuerySyntax {}

  record With(List<CommonTable> tables, QuerySyntax query) implements QuerySyntax {}

  enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }

  enum JoinType {
    INNER,
    LEFT,
    RIGHT,
    FULL;

    /** Returns whether a left row without a match is in the result. */
    public boolean keepsLeft() {
      return this == LEFT || this == FULL;
    }

    public boolean keepsRight() {
      return this == RIGHT || this == FULL;
    }
  }

  record Item(Syntax expression, @Nullable String alias) {}

  record Alias(String name, List<String> columnNames) {}

  record CommonTable(Alias alias, QuerySyntax query) {}

  /** An element of FROM. */
  sealed interface Source {}

  /** A table, whose {@code schema} is empty if it was omitted. */
  record Table(String schema, String name, Alias alias) implements Source {}

  record Derived(QuerySyntax query, Alias alias, boolean isLateral) implements Source {}

  record TableFunction(Syntax.Call call, Alias alias, boolean hasOrdinality) implements Source {}

  record Join(
      JoinType type,
      Source left,
      Source right,
      @Nullable Syntax condition,
      List<String> usingColumns,
      boolean isNatural)
      implements Source {}
}
