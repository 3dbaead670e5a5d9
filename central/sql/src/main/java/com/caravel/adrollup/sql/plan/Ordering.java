package com.caravel.adrollup.sql.plan;

import com.caravel.adrollup.sql.type.Values;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** One key of a sort. */
public record Ordering(Expression key, boolean isDescending, boolean hasNullsFirst) {
  /** Returns the order of arrays that start with the values of the keys of {@code orderings}. */
  public static Comparator<Object[]> createComparator(List<Ordering> orderings) {
    return (left, right) -> {
      for (int index = 0; index < orderings.size(); index++) {
        int order = Values.compareValues(left[index], right[index]);
        if (order != 0) {
          Ordering ordering = orderings.get(index);
          boolean isReversed =
              (left[index] == null || right[index] == null)
                  ? ordering.hasNullsFirst
                  : ordering.isDescending;
          return isReversed ? -order : order;
        }
      }
      return 0;
    };
  }

  public static List<Expression> listKeys(List<Ordering> orderings) {
    return orderings.stream().map(Ordering::key).toList();
  }

  public Ordering substitute(Map<Expression, ? extends Expression> replacements) {
    return new Ordering(key.substitute(replacements), isDescending, hasNullsFirst);
  }
}
