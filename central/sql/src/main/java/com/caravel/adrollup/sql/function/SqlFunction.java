package com.caravel.adrollup.sql.function;

import com.caravel.adrollup.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One overload of a function or operator. Two are equal if their signatures are. */
public record SqlFunction(
    String name, List<SqlType> parameterTypes, SqlType resultType, Form form, Body body) {
  /** How a call evaluates its arguments. The last four evaluate only those that they need. */
  public enum Form {
    /** A null argument gives a null result. */
    STRICT,
    NULLABLE,
    /** The result is an Iterator over the values of the rows that the call produces. */
    SET,
    AND,
    OR,
    /** Pairs of a condition and a result, and then the default. */
    CASE,
    COALESCE
  }

  /** The implementation. */
  @FunctionalInterface
  public interface Body {
    @Nullable Object apply(Arguments arguments);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SqlFunction function
        && name.equals(function.name)
        && parameterTypes.equals(function.parameterTypes)
        && resultType == function.resultType;
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }
}
