package com.caravel.adrollup.sql.session;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a command, whose rows are computed as they are read. Closing it frees its memory.
 */
public interface StatementResult extends AutoCloseable {
  /** Returns the values of the next row, or null after the last. */
  Object @Nullable [] readRow();

  /** Returns the command tag, for a client that has read {@code rowCount} rows. */
  String getTag(long rowCount);

  @Override
  default void close() {}

  /** Returns the result of a command that has finished. */
  static StatementResult of(String tag, List<Object[]> rows) {
    Iterator<Object[]> iterator = rows.iterator();
    return new StatementResult() {
      @Override
      public Object @Nullable [] readRow() {
        return iterator.hasNext() ? iterator.next() : null;
      }

      @Override
      public String getTag(long rowCount) {
        return tag;
      }
    };
  }
}
