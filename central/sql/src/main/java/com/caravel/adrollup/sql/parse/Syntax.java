package com.caravel.adrollup.sql.parse;

import com.caravel.adrollup.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression as it was written, before names and types are resolved. */
public sealed interface Syntax {
  record Literal(@Nullable Object value, SqlType type) implements Syntax {}

  /** A column, whose {@code qualifier} is a table's name or empty. */
  record Name(String qualifier, String name) implements Syntax {}

  record Star(String qualifier) implements Syntax {}

  /** A parameter; {@code $1} has index 0. */
  record Parameter(int index) implements Syntax {}

  /** An operator such as {@code +}, or a form with its own syntax, named in upper case. */
  record Operation(String operator, List<Syntax> operands) implements Syntax {
    public Operation(String operator, Syntax... operands) {
      this(operator, List.of(operands));
    }
  }

  /** A comparison with ANY or ALL elements of an array or rows of a {@link Subquery}. */
  record Quantified(String operator, boolean isAll, Syntax operand, Syntax elements)
      implements Syntax {}

  /** A call of a scalar, aggregate or window function. */
  record Call(
      String name,
      List<Syntax> arguments,
      boolean isDistinct,
      List<Order> orderBy,
      @Nullable Syntax filter,
      @Nullable Window window)
      implements Syntax {
    public Call(String name, List<Syntax> arguments) {
      this(name, arguments, false, List.of(), null, null);
    }
  }

  /** A cast, with the {@code modifiers} of a type such as {@code numeric(10, 2)}. */
  record Cast(Syntax operand, SqlType type, List<Long> modifiers) implements Syntax {}

  record FieldAccess(Syntax operand, String fieldName) implements Syntax {}

  record Subquery(QuerySyntax query) implements Syntax {}

  /** An element of ORDER BY. */
  record Order(Syntax key, boolean isDescending, boolean hasNullsFirst) {}

  record Window(List<Syntax> partitionBy, List<Order> orderBy, Frame frame) {}

  /**
   * The rows of a window's frame. Bounds are distances from the current row, in rows or in groups
   * of peers, and are negative before it.
   */
  record Frame(boolean countsRows, long start, long end) {
    public static final long UNBOUNDED = Integer.MAX_VALUE;
    public static final Frame DEFAULT = new Frame(false, -UNBOUNDED, 0);
  }
}
