package com.caravel.adrollup.sql.bind;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.type.SqlType;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The signatures of aggregate and window functions. */
final class AggregateTypes {
  private static final Set<String> AGGREGATES =
      Set.of(
          "count",
          "sum",
          "avg",
          "min",
          "max",
          "bool_and",
          "bool_or",
          "every",
          "string_agg",
          "array_agg",
          "grouping",
          "stddev",
          "stddev_samp",
          "stddev_pop",
          "variance",
          "var_samp",
          "var_pop");

  private AggregateTypes() {}

  static boolean isAggregate(String name) {
    return AGGREGATES.contains(name);
  }

  /** Returns the parameter types of a call, followed by its result type. */
  static List<SqlType> resolveSignature(String name, List<Expression> arguments) {
    SqlType first =
        arguments.isEmpty() || arguments.getFirst().type() == SqlType.UNKNOWN
            ? SqlType.TEXT
            : arguments.getFirst().type();
    if (first == SqlType.FLOAT4 && name.equals("sum")) {
      throw SqlException.unsupported(
          "a sum in the precision of real", "Cast the argument to double precision.");
    }
    SqlType number = first.isFloat() ? SqlType.FLOAT8 : first.isInteger() ? first : SqlType.NUMERIC;
    SqlType quotient = first.isFloat() ? SqlType.FLOAT8 : SqlType.NUMERIC;
    if (name.equals("grouping") && !arguments.isEmpty() && arguments.size() < Integer.SIZE) {
      return Stream.concat(arguments.stream().map(Expression::type), Stream.of(SqlType.INT4))
          .toList();
    }
    return switch (name + "/" + arguments.size()) {
      case "count/0", "row_number/0", "rank/0", "dense_rank/0" -> List.of(SqlType.INT8);
      case "percent_rank/0", "cume_dist/0" -> List.of(SqlType.FLOAT8);
      case "ntile/1" -> List.of(SqlType.INT4, SqlType.INT4);
      case "count/1" -> List.of(first, SqlType.INT8);
      case "sum/1" ->
          List.of(number, first == SqlType.INT2 || first == SqlType.INT4 ? SqlType.INT8 : quotient);
      case "avg/1",
          "stddev/1",
          "stddev_samp/1",
          "stddev_pop/1",
          "variance/1",
          "var_samp/1",
          "var_pop/1" ->
          List.of(number, quotient);
      case "min/1", "max/1", "first_value/1", "last_value/1", "lag/1", "lead/1" ->
          List.of(first, first);
      case "bool_and/1", "bool_or/1", "every/1" -> List.of(SqlType.BOOL, SqlType.BOOL);
      case "string_agg/2" -> List.of(SqlType.TEXT, SqlType.TEXT, SqlType.TEXT);
      case "array_agg/1" -> List.of(first, first.getArrayType());
      case "lag/2", "lead/2", "nth_value/2" -> List.of(first, SqlType.INT4, first);
      case "lag/3", "lead/3" -> {
        SqlType common = Typing.findCommonType(List.of(arguments.getFirst(), arguments.getLast()));
        yield List.of(common, SqlType.INT4, common, common);
      }
      default ->
          throw SqlException.unsupported(
              "the aggregate or window function %s with %d arguments"
                  .formatted(name, arguments.size()));
    };
  }
}
