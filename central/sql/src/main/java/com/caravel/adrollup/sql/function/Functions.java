package com.caravel.adrollup.sql.function;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.type.Casts;
import com.caravel.adrollup.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The scalar and set-returning functions and operators, and the choice among their overloads. */
public final class Functions {
  public static final String CAST = "CAST";

  private static final Functions INSTANCE = new Functions();

  private final Map<String, List<SqlFunction>> overloadsByName = new HashMap<>();

  private Functions() {
    NumberFunctions.register(this);
    TextFunctions.register(this);
    TimeFunctions.register(this);
    SystemFunctions.register(this);
  }

  /** Returns the overload of {@code name} that PostgreSQL would choose, or throws. */
  public static SqlFunction resolveFunction(String name, List<SqlType> argumentTypes) {
    List<SqlFunction> overloads = INSTANCE.overloadsByName.getOrDefault(name, List.of());
    SqlFunction best = GenericFunctions.findFunction(name, argumentTypes);
    int bestCost = best == null ? Integer.MAX_VALUE : -1;
    for (SqlFunction overload : overloads) {
      int cost = computeCost(argumentTypes, overload.parameterTypes());
      if (cost < bestCost) {
        best = overload;
        bestCost = cost;
      }
    }
    if (best == null) {
      String signature =
          name
              + argumentTypes.stream()
                  .map(SqlType::toString)
                  .collect(Collectors.joining(", ", "(", ")"));
      throw overloads.isEmpty() && Character.isLetter(name.isEmpty() ? 'a' : name.charAt(0))
          ? SqlException.unsupported("the function " + signature)
          : SqlState.UNDEFINED_FUNCTION.createError(
              "function or operator " + signature + " does not exist", "Add explicit type casts.");
    }
    return best;
  }

  /** Returns the conversion from {@code source} to {@code target}, or throws. */
  public static SqlFunction createCast(SqlType source, SqlType target) {
    if (!Casts.isCastable(source, target)) {
      throw SqlState.DATATYPE_MISMATCH.createError(
          "cannot cast type %s to %s".formatted(source, target));
    }
    return new SqlFunction(
        CAST,
        List.of(source),
        target,
        SqlFunction.Form.STRICT,
        call -> Casts.castValue(call.get(0), source, target, call.getContext()));
  }

  /** Adds a strict function for each of {@code signatures}: {@code name(type,type):type}. */
  void add(String signatures, SqlFunction.Body body) {
    add(signatures, SqlFunction.Form.STRICT, body);
  }

  /** The signatures are separated by spaces. A list of types such as {@code a|b} gives one each. */
  void add(String signatures, SqlFunction.Form form, SqlFunction.Body body) {
    for (String signature : signatures.split(" ", -1)) {
      String name = signature.substring(0, signature.indexOf('('));
      String[] parts = signature.substring(name.length() + 1).split("\\):", -1);
      for (String parameters : parts[0].split("\\|", -1)) {
        List<SqlType> types =
            Arrays.stream(parameters.split(",", -1))
                .filter(type -> !type.isEmpty())
                .map(Functions::getType)
                .toList();
        overloadsByName
            .computeIfAbsent(name, _ -> new ArrayList<>())
            .add(new SqlFunction(name, types, getType(parts[1]), form, body));
      }
    }
  }

  private static SqlType getType(String name) {
    return Objects.requireNonNull(SqlType.findByName(name), name);
  }

  /**
   * Prefers exact matches, then the type of another argument for a literal, then a preferred type.
   */
  private static int computeCost(List<SqlType> argumentTypes, List<SqlType> parameterTypes) {
    if (argumentTypes.size() != parameterTypes.size()) {
      return Integer.MAX_VALUE;
    }
    int cost = 0;
    for (int index = 0; index < argumentTypes.size(); index++) {
      SqlType source = argumentTypes.get(index);
      SqlType target = parameterTypes.get(index);
      boolean isPreferred =
          target == SqlType.FLOAT8 || target == SqlType.TIMESTAMPTZ || target == SqlType.OID;
      if (!source.convertsTo(target) || (target == SqlType.FLOAT4 && source != target)) {
        return Integer.MAX_VALUE;
      } else if (source == SqlType.UNKNOWN) {
        cost +=
            argumentTypes.contains(target) ? 0 : target == SqlType.TEXT ? 1 : isPreferred ? 2 : 3;
      } else if (source != target) {
        // Between a date and an interval, PostgreSQL has operators whose result has no zone.
        boolean addsZone = source == SqlType.DATE && argumentTypes.contains(SqlType.INTERVAL);
        cost += isPreferred && !addsZone ? 100 : 110;
      }
    }
    return cost;
  }
}
