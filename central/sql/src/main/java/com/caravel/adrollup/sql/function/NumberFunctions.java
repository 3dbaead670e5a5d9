package com.caravel.adrollup.sql.function;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.type.Numerics;
import com.caravel.adrollup.sql.type.SqlType;
import com.caravel.adrollup.sql.type.Values;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Arithmetic and mathematical functions. */
final class NumberFunctions {
  private static final int MIN_INEXACT_DIGITS = 16;

  private NumberFunctions() {}

  static void register(Functions functions) {
    for (SqlType type : List.of(SqlType.INT2, SqlType.INT4, SqlType.INT8)) {
      registerInteger(functions, type);
    }
    registerNumeric(functions);
    registerFloat(functions);
    for (String type : List.of("int4", "int8")) {
      functions.add(
          "generate_series(T,T|T,T,T):T".replace("T", type),
          SqlFunction.Form.SET,
          call -> {
            long step = call.getCount() == 3 ? call.getLong(2) : 1;
            return createSeries(
                call.get(0),
                call.get(1),
                Long.signum(step),
                value -> Math.addExact((Long) value, step));
          });
    }
  }

  /** Returns the values from {@code first} up to {@code last}, in the direction of {@code sign}. */
  static Iterator<Object> createSeries(
      Object first, Object last, int sign, UnaryOperator<Object> successor) {
    if (sign == 0) {
      throw SqlState.INVALID_PARAMETER_VALUE.createError("step size cannot equal zero");
    }
    return Stream.iterate(
            first, value -> Integer.signum(Values.compareValues(value, last)) != sign, successor)
        .iterator();
  }

  private static void registerInteger(Functions functions, SqlType type) {
    BiConsumer<String, LongBinaryOperator> add =
        (signatures, operator) ->
            functions.add(
                signatures.replace("T", type.getCatalogName()),
                call ->
                    Numerics.checkInteger(
                        operator.applyAsLong(call.getLong(0), call.getLong(call.getCount() - 1)),
                        type));
    add.accept("+(T,T):T", Math::addExact);
    add.accept("-(T,T):T", Math::subtractExact);
    add.accept("*(T,T):T", Math::multiplyExact);
    add.accept("/(T,T):T", (left, right) -> Math.divideExact(left, checkDivisor(right)));
    add.accept("%(T,T):T mod(T,T):T", (left, right) -> left % checkDivisor(right));
    add.accept("&(T,T):T", (left, right) -> left & right);
    add.accept("|(T,T):T", (left, right) -> left | right);
    add.accept("+(T):T", (value, _) -> value);
    add.accept("-(T):T", (value, _) -> Math.negateExact(value));
    add.accept("abs(T):T", (value, _) -> Math.absExact(value));
  }

  private static void registerNumeric(Functions functions) {
    BiConsumer<String, BinaryOperator<BigDecimal>> add =
        (signatures, operator) ->
            functions.add(
                signatures.replace("T", "numeric"),
                call ->
                    Numerics.checkNumeric(
                        operator.apply(call.getDecimal(0), call.getDecimal(call.getCount() - 1))));
    add.accept("+(T,T):T", BigDecimal::add);
    add.accept("-(T,T):T", BigDecimal::subtract);
    add.accept("*(T,T):T", BigDecimal::multiply);
    add.accept("/(T,T):T", Numerics::divide);
    add.accept("div(T,T):T", NumberFunctions::divideToInteger);
    add.accept(
        "%(T,T):T mod(T,T):T",
        (left, right) -> left.subtract(divideToInteger(left, right).multiply(right)));
    add.accept("^(T,T):T power(T,T):T pow(T,T):T", NumberFunctions::raiseToPower);
    add.accept("+(T):T", (value, _) -> value);
    add.accept("-(T):T", (value, _) -> value.negate());
    add.accept("abs(T):T", (value, _) -> value.abs());
    add.accept("sign(T):T", (value, _) -> BigDecimal.valueOf(value.signum()));
    add.accept("floor(T):T", (value, _) -> value.setScale(0, RoundingMode.FLOOR));
    add.accept("ceil(T):T ceiling(T):T", (value, _) -> value.setScale(0, RoundingMode.CEILING));
    add.accept(
        "sqrt(T):T",
        (value, _) ->
            value
                .sqrt(new MathContext(value.precision() + 2 * MIN_INEXACT_DIGITS))
                .setScale(Math.max(MIN_INEXACT_DIGITS - 1, value.scale()), RoundingMode.HALF_UP));
    Map.of("round", RoundingMode.HALF_UP, "trunc", RoundingMode.DOWN)
        .forEach(
            (name, mode) ->
                functions.add(
                    name + "(numeric|numeric,int4):numeric",
                    call ->
                        Numerics.round(
                            call.getDecimal(0), call.getCount() == 2 ? call.getLong(1) : 0, mode)));
  }

  private static void registerFloat(Functions functions) {
    BiConsumer<String, DoubleBinaryOperator> add =
        (signatures, operator) ->
            functions.add(
                signatures.replace("T", "float8"),
                call -> {
                  double left = call.getDouble(0);
                  double right = call.getDouble(call.getCount() - 1);
                  double result = operator.applyAsDouble(left, right);
                  if (!Double.isFinite(result) && Double.isFinite(left) && Double.isFinite(right)) {
                    throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.createError(
                        "the result for the argument %s is undefined or out of range"
                            .formatted(left));
                  }
                  return result;
                });
    add.accept("+(T,T):T", Double::sum);
    add.accept("-(T,T):T", (left, right) -> left - right);
    add.accept("*(T,T):T", (left, right) -> left * right);
    add.accept(
        "/(T,T):T",
        (left, right) -> {
          Numerics.checkDivisor(right != 0);
          return left / right;
        });
    add.accept("^(T,T):T power(T,T):T pow(T,T):T", Math::pow);
    add.accept("+(T):T", (value, _) -> value);
    add.accept("-(T):T", (value, _) -> -value);
    add.accept("abs(T):T", (value, _) -> Math.abs(value));
    add.accept("sign(T):T", (value, _) -> Math.signum(value));
    add.accept("floor(T):T", (value, _) -> Math.floor(value));
    add.accept("ceil(T):T ceiling(T):T", (value, _) -> Math.ceil(value));
    add.accept("round(T):T", (value, _) -> Math.rint(value));
    add.accept("trunc(T):T", (value, _) -> value < 0 ? Math.ceil(value) : Math.floor(value));
    add.accept("sqrt(T):T", (value, _) -> Math.sqrt(value));
    add.accept("exp(T):T", (value, _) -> Math.exp(value));
    add.accept("ln(T):T", (value, _) -> Math.log(value));
    add.accept("log(T):T log10(T):T", (value, _) -> Math.log10(value));
    functions.add("pi():float8", _ -> Math.PI);
    functions.add(
        "+(float4,float4):float4 -(float4,float4):float4 *(float4,float4):float4 /(float4,float4):float4",
        _ -> {
          throw SqlException.unsupported(
              "arithmetic in the precision of real", "Cast an operand to double precision.");
        });
  }

  private static long checkDivisor(long divisor) {
    Numerics.checkDivisor(divisor != 0);
    return divisor;
  }

  private static BigDecimal divideToInteger(BigDecimal dividend, BigDecimal divisor) {
    Numerics.checkDivisor(divisor.signum() != 0);
    return dividend.divide(divisor, 0, RoundingMode.DOWN);
  }

  private static BigDecimal raiseToPower(BigDecimal base, BigDecimal exponent) {
    if (exponent.stripTrailingZeros().scale() > 0) {
      throw SqlException.unsupported(
          "a numeric power with a fractional exponent", "Cast an argument to double precision.");
    }
    int count = exponent.abs().intValueExact();
    if ((long) count * (base.precision() + base.scale()) > 10 * Numerics.MAX_DIGITS) {
      throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.createError("value overflows numeric format");
    }
    int scale = Math.max(MIN_INEXACT_DIGITS, base.scale());
    return exponent.signum() < 0
        ? BigDecimal.ONE.divide(base.pow(count), scale, RoundingMode.HALF_UP)
        : base.pow(count).setScale(scale, RoundingMode.HALF_UP);
  }
}
