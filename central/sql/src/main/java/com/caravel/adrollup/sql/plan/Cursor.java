package com.caravel.adrollup.sql.plan;

import java.util.Iterator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** The rows of an operator. */
@FunctionalInterface
public interface Cursor {
  /** Sets the columns to the next row, or returns false. It is not called again after that. */
  boolean advance();

  /** Returns a cursor that passes each of {@code items} to {@code loader}. */
  static <T> Cursor of(Iterator<T> items, Consumer<T> loader) {
    return () -> {
      if (!items.hasNext()) {
        return false;
      }
      loader.accept(items.next());
      return true;
    };
  }

  /** Returns the rows of one cursor for each of {@code items}, which are opened in turn. */
  static <T> Cursor concatenate(Iterator<T> items, Function<T, Cursor> opener) {
    return new Cursor() {
      private Cursor current = () -> false;

      @Override
      public boolean advance() {
        while (!current.advance()) {
          if (!items.hasNext()) {
            return false;
          }
          current = opener.apply(items.next());
        }
        return true;
      }
    };
  }

  /** Returns the rows at which {@code condition} holds. */
  default Cursor filter(BooleanSupplier condition) {
    return () -> {
      while (advance()) {
        if (condition.getAsBoolean()) {
          return true;
        }
      }
      return false;
    };
  }
}
