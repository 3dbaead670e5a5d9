package com.caravel.adrollup.sql.bind;

import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.parse.Syntax;
import com.caravel.adrollup.sql.plan.Expression;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The columns that a query's expressions can name.
 *
 * @param outer the scope of the enclosing query
 */
record Scope(List<Field> fields, @Nullable Scope outer) {
  /**
   * A named value. That of a subquery's column is its expression, so that conditions and aggregates
   * of the enclosing query reach the table.
   */
  record Field(String qualifier, String name, Expression value, Visibility visibility) {
    Field(String name, Expression value) {
      this("", name, value, Visibility.ALWAYS);
    }

    Field withValue(Expression newValue) {
      return new Field(qualifier, name, newValue, visibility);
    }
  }

  enum Visibility {
    ALWAYS,
    /** A star omits it. */
    BY_NAME,
    /** USING has merged it with another. */
    QUALIFIED
  }

  /** Returns the value of a column of this query, without those of enclosing ones, or null. */
  @Nullable Expression findLocal(Syntax.Name name) {
    List<Field> matches =
        fields.stream()
            .filter(
                field ->
                    field.name().equals(name.name())
                        && (name.qualifier().isEmpty()
                            ? field.visibility() != Visibility.QUALIFIED
                            : field.qualifier().equals(name.qualifier())))
            .toList();
    if (matches.size() > 1) {
      throw SqlState.AMBIGUOUS_COLUMN.createError(
          "column reference \"" + name.name() + "\" is ambiguous");
    }
    return matches.isEmpty() ? null : matches.getFirst().value();
  }

  Expression resolveName(Syntax.Name name) {
    Expression value = findLocal(name);
    if (value == null
        && (outer == null
            || (!name.qualifier().isEmpty()
                && fields.stream()
                    .anyMatch(field -> field.qualifier().equals(name.qualifier()))))) {
      throw SqlState.UNDEFINED_COLUMN.createError(
          "column \"%s\" does not exist"
              .formatted(
                  name.qualifier().isEmpty() ? name.name() : name.qualifier() + "." + name.name()),
          "information_schema.columns lists the columns. Ratios such as ctr, and declared formulas, are not among them: compute them from sums.");
    }
    return value != null ? value : Objects.requireNonNull(outer).resolveName(name);
  }

  List<Field> expandStar(String qualifier) {
    List<Field> matches =
        fields.stream()
            .filter(
                field ->
                    qualifier.isEmpty()
                        ? field.visibility() == Visibility.ALWAYS
                        : field.qualifier().equals(qualifier)
                            && field.visibility() != Visibility.BY_NAME)
            .toList();
    if (matches.isEmpty()) {
      throw SqlState.UNDEFINED_TABLE.createError(
          "missing FROM-clause entry for "
              + (qualifier.isEmpty() ? "*" : "table \"" + qualifier + "\""));
    }
    return matches;
  }
}
