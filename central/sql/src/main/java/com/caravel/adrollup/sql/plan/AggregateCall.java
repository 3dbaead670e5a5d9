package com.caravel.adrollup.sql.plan;

import com.caravel.adrollup.sql.type.SqlType;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A call of an aggregate or window function. {@code count(*)} has no arguments. */
public record AggregateCall(
    String name,
    List<Expression> arguments,
    boolean isDistinct,
    List<Ordering> orderBy,
    @Nullable Expression filter,
    SqlType type) {
  public boolean hasName(String... names) {
    return Arrays.asList(names).contains(name);
  }

  public List<Expression> listExpressions() {
    return Stream.of(
            arguments.stream(), Ordering.listKeys(orderBy).stream(), Stream.ofNullable(filter))
        .flatMap(stream -> stream)
        .toList();
  }

  public AggregateCall substitute(Map<Expression, ? extends Expression> replacements) {
    return new AggregateCall(
        name,
        arguments.stream().map(argument -> argument.substitute(replacements)).toList(),
        isDistinct,
        orderBy.stream().map(ordering -> ordering.substitute(replacements)).toList(),
        filter == null ? null : filter.substitute(replacements),
        type);
  }
}
