package com.caravel.adrollup.sql.bind;

import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.function.Functions;
import com.caravel.adrollup.sql.function.SqlFunction;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Allocates the columns of one statement, converts its values and infers its parameters' types. */
final class Typing {
  private static final int MAX_COLUMN_COUNT = 20_000;
  private static final int MAX_PARAMETER_COUNT = 65_535;

  /** Each reference to a common table binds it again, so few tokens can stand for many nodes. */
  private static final int MAX_NODE_COUNT = 300_000;

  private final List<SqlType> parameterTypes;
  private int columnCount;
  private int nodeCount;

  Typing(List<SqlType> declaredTypes) {
    parameterTypes = new ArrayList<>(declaredTypes);
  }

  Expression.Column createColumn(SqlType type) {
    if (columnCount == MAX_COLUMN_COUNT) {
      throw SqlState.STATEMENT_TOO_COMPLEX.createError(
          "the statement has more than %d columns".formatted(MAX_COLUMN_COUNT));
    }
    return new Expression.Column(columnCount++, type);
  }

  void countNodes(int count) {
    nodeCount += count;
    if (nodeCount > MAX_NODE_COUNT) {
      throw SqlState.STATEMENT_TOO_COMPLEX.createError(
          "the statement has more than %d nodes".formatted(MAX_NODE_COUNT));
    }
  }

  int getColumnCount() {
    return columnCount;
  }

  List<SqlType> listParameterTypes() {
    return parameterTypes.stream()
        .map(type -> type == SqlType.UNKNOWN ? SqlType.TEXT : type)
        .toList();
  }

  Expression createParameter(int index) {
    if (index < 0 || index >= MAX_PARAMETER_COUNT) {
      throw SqlState.UNDEFINED_PARAMETER.createError("there is no parameter $" + (index + 1));
    }
    parameterTypes.addAll(
        Collections.nCopies(Math.max(0, index + 1 - parameterTypes.size()), SqlType.UNKNOWN));
    return new Expression.Parameter(index, parameterTypes.get(index));
  }

  /** Calls the overload of a function or operator that fits {@code arguments}. */
  Expression.Call createCall(String name, List<Expression> arguments) {
    SqlFunction function =
        Functions.resolveFunction(name, arguments.stream().map(Expression::type).toList());
    return Expression.Call.of(
        function,
        IntStream.range(0, arguments.size())
            .mapToObj(index -> convert(arguments.get(index), function.parameterTypes().get(index)))
            .toList());
  }

  /** Converts {@code value} to {@code type} as if no cast was written, or throws. */
  Expression convert(Expression value, SqlType type) {
    if (!value.type().convertsTo(type)) {
      throw SqlState.DATATYPE_MISMATCH.createError(
          "expected type %s, but the argument has type %s".formatted(type, value.type()));
    }
    return cast(value, type);
  }

  Expression cast(Expression value, SqlType type) {
    if (value.type() == type) {
      return value;
    }
    if (value instanceof Expression.Parameter parameter && parameter.type() == SqlType.UNKNOWN) {
      if (parameterTypes.get(parameter.index()) == SqlType.UNKNOWN) {
        parameterTypes.set(parameter.index(), type);
      }
      return cast(createParameter(parameter.index()), type);
    }
    SqlFunction conversion = Functions.createCast(value.type(), type);
    boolean keepsValue =
        value instanceof Expression.Constant constant
            && (constant.value() == null
                || (constant.value() instanceof String
                    && type.getCategory() == SqlType.Category.STRING)
                || (value.type() == SqlType.INT4 && type == SqlType.INT8));
    return keepsValue
        ? new Expression.Constant(((Expression.Constant) value).value(), type)
        : Expression.Call.of(conversion, List.of(value));
  }

  /** Gives a literal or parameter without a type the type text. */
  Expression resolveUnknown(Expression value) {
    return value.type() == SqlType.UNKNOWN ? cast(value, SqlType.TEXT) : value;
  }

  /** Returns the type to which all {@code values} convert, or throws. */
  static SqlType findCommonType(List<Expression> values) {
    return Functions.resolveFunction("coalesce", values.stream().map(Expression::type).toList())
        .resultType();
  }
}
