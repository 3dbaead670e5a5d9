package com.caravel.adrollup.sql.plan;

import com.caravel.adrollup.sql.function.FunctionContext;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The current row of one execution, and its memory. Not thread-safe. */
public interface Frame {
  @Nullable Object evaluate(Expression expression);

  void setColumn(int id, @Nullable Object value);

  /** Returns whether any expression of the statement reads the column. */
  boolean isColumnUsed(int id);

  /** Makes operators keep a column that no expression reads. */
  void markColumnUsed(int id);

  /** Counts memory until the statement ends, or throws if there is too little. */
  void retainMemory(long byteCount);

  FunctionContext getContext();

  default boolean meetsAll(List<Expression> conditions) {
    for (Expression condition : conditions) {
      if (!Objects.equals(evaluate(condition), true)) {
        return false;
      }
    }
    return true;
  }
}
