package com.caravel.adrollup.sql.function;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.type.Casts;
import com.caravel.adrollup.sql.type.ObjectReference;
import com.caravel.adrollup.sql.type.SqlType;
import com.caravel.adrollup.sql.type.TextFormat;
import com.caravel.adrollup.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions and operators that accept many types, or any number of arguments. */
final class GenericFunctions {
  private static final Map<String, IntPredicate> COMPARISONS =
      Map.of(
          "=",
          order -> order == 0,
          "<>",
          order -> order != 0,
          "<",
          order -> order < 0,
          "<=",
          order -> order <= 0,
          ">",
          order -> order > 0,
          ">=",
          order -> order >= 0);
  private static final Pattern FORMAT_SPECIFIER = Pattern.compile("%(.?)");

  private GenericFunctions() {}

  static @Nullable SqlFunction findFunction(String name, List<SqlType> types) {
    IntPredicate comparison = COMPARISONS.get(name);
    if (comparison != null && types.size() == 2) {
      return new SqlFunction(
          name,
          unifyTypes(types),
          SqlType.BOOL,
          SqlFunction.Form.STRICT,
          call -> comparison.test(Values.compareValues(call.get(0), call.get(1))));
    }
    SqlFunction arrayFunction =
        types.stream().anyMatch(SqlType::isArray) ? findArrayFunction(name, types) : null;
    if (arrayFunction != null || types.isEmpty()) {
      return arrayFunction;
    }
    List<SqlType> booleans = Collections.nCopies(types.size(), SqlType.BOOL);
    List<SqlType> knownTypes =
        types.stream().map(type -> type == SqlType.UNKNOWN ? SqlType.TEXT : type).toList();
    return switch (name) {
      case "AND", "OR" ->
          new SqlFunction(name, booleans, SqlType.BOOL, SqlFunction.Form.valueOf(name), _ -> null);
      case "NOT" ->
          new SqlFunction(
              name,
              booleans,
              SqlType.BOOL,
              SqlFunction.Form.STRICT,
              call -> call.get(0).equals(false));
      case "IS NULL" ->
          createNullable(name, knownTypes, SqlType.BOOL, call -> call.find(0) == null);
      case "IS DISTINCT" ->
          createNullable(
              name,
              unifyTypes(types),
              SqlType.BOOL,
              call -> Values.compareValues(call.find(0), call.find(call.getCount() - 1)) != 0);
      case "CASE" -> createCase(types);
      case "ARRAY" ->
          createNullable(
              name,
              unifyTypes(types),
              findCommonType(types).getArrayType(),
              call -> IntStream.range(0, call.getCount()).mapToObj(call::find).toList());
      case "coalesce" ->
          new SqlFunction(
              name, unifyTypes(types), findCommonType(types), SqlFunction.Form.COALESCE, _ -> null);
      case "nullif" -> types.size() != 2 ? null : createNullif(types);
      case "greatest", "least" ->
          createNullable(
              name,
              unifyTypes(types),
              findCommonType(types),
              call ->
                  IntStream.range(0, call.getCount())
                      .mapToObj(call::find)
                      .filter(Objects::nonNull)
                      .max(
                          name.equals("least")
                              ? Collections.reverseOrder(Values::compareValues)
                              : Values::compareValues)
                      .orElse(null));
      case "||" ->
          types.size() == 2
                  && knownTypes.stream()
                      .anyMatch(type -> type.getCategory() == SqlType.Category.STRING)
              ? new SqlFunction(
                  name,
                  knownTypes,
                  SqlType.TEXT,
                  SqlFunction.Form.STRICT,
                  call -> castToText(call, 0, knownTypes) + castToText(call, 1, knownTypes))
              : null;
      case "concat" ->
          createNullable(
              name, knownTypes, SqlType.TEXT, call -> joinArguments(call, knownTypes, 0, ""));
      case "concat_ws" ->
          createNullable(
              name,
              knownTypes,
              SqlType.TEXT,
              call ->
                  call.find(0) == null
                      ? null
                      : joinArguments(call, knownTypes, 1, castToText(call, 0, knownTypes)));
      case "format" ->
          createNullable(
              name,
              knownTypes,
              SqlType.TEXT,
              call -> call.find(0) == null ? null : formatArguments(call, knownTypes));
      case "pg_typeof" ->
          createNullable(
              name,
              knownTypes,
              SqlType.REGTYPE,
              _ -> new ObjectReference(types.getFirst().getOid(), types.getFirst().toString()));
      // Drivers call it for rows that this catalog never has.
      case "json_build_object" ->
          createNullable(
              name,
              knownTypes,
              SqlType.TEXT,
              _ -> {
                throw SqlException.unsupported("JSON");
              });
      default -> null;
    };
  }

  /** Returns the type to which all {@code types} convert, or throws. */
  static SqlType findCommonType(List<SqlType> types) {
    SqlType common = SqlType.UNKNOWN;
    for (SqlType type : types) {
      SqlType next = common.findCommonType(type);
      if (next == null) {
        throw SqlState.DATATYPE_MISMATCH.createError(
            "types %s and %s cannot be matched".formatted(common, type),
            "Add explicit type casts.");
      }
      common = next;
    }
    return common == SqlType.UNKNOWN ? SqlType.TEXT : common;
  }

  private static List<SqlType> unifyTypes(List<SqlType> types) {
    return Collections.nCopies(types.size(), findCommonType(types));
  }

  private static SqlFunction createNullable(
      String name, List<SqlType> types, SqlType resultType, SqlFunction.Body body) {
    return new SqlFunction(name, types, resultType, SqlFunction.Form.NULLABLE, body);
  }

  /** Integers of different sizes are compared without a conversion, so the first keeps its type. */
  private static SqlFunction createNullif(List<SqlType> types) {
    List<SqlType> parameterTypes =
        types.stream().allMatch(SqlType::isInteger) ? types : unifyTypes(types);
    return createNullable(
        "nullif",
        parameterTypes,
        parameterTypes.getFirst(),
        call -> Values.compareValues(call.find(0), call.find(1)) == 0 ? null : call.find(0));
  }

  private static SqlFunction createCase(List<SqlType> types) {
    IntPredicate isResult = index -> index % 2 == 1 || index == types.size() - 1;
    SqlType resultType =
        findCommonType(
            IntStream.range(0, types.size()).filter(isResult).mapToObj(types::get).toList());
    return new SqlFunction(
        "CASE",
        IntStream.range(0, types.size())
            .mapToObj(index -> isResult.test(index) ? resultType : SqlType.BOOL)
            .toList(),
        resultType,
        SqlFunction.Form.CASE,
        _ -> null);
  }

  private static @Nullable SqlFunction findArrayFunction(String name, List<SqlType> types) {
    SqlType array = types.stream().filter(SqlType::isArray).findFirst().orElseThrow();
    SqlType element = array.getElementType();
    SqlFunction.Form strict = SqlFunction.Form.STRICT;
    return switch (name + "/" + types.size()) {
      case "SUBSCRIPT/2" ->
          new SqlFunction(
              name,
              List.of(array, SqlType.INT8),
              element,
              strict,
              call ->
                  call.getLong(1) < 1 || call.getLong(1) > call.getList(0).size()
                      ? null
                      : call.getList(0).get((int) call.getLong(1) - 1));
      case "cardinality/1" ->
          new SqlFunction(name, types, SqlType.INT4, strict, call -> (long) call.getList(0).size());
      case "array_length/2", "array_upper/2", "array_lower/2" ->
          new SqlFunction(
              name,
              List.of(array, SqlType.INT4),
              SqlType.INT4,
              strict,
              call ->
                  call.getList(0).isEmpty() || call.getLong(1) != 1
                      ? null
                      : Long.valueOf(name.equals("array_lower") ? 1 : call.getList(0).size()));
      case "array_position/2" ->
          new SqlFunction(
              name,
              List.of(array, element),
              SqlType.INT4,
              strict,
              call ->
                  LongStream.rangeClosed(1, call.getList(0).size())
                      .boxed()
                      .filter(
                          position ->
                              Values.compareValues(
                                      call.getList(0).get(position.intValue() - 1), call.get(1))
                                  == 0)
                      .findFirst()
                      .orElse(null));
      case "array_to_string/2" ->
          new SqlFunction(
              name,
              List.of(array, SqlType.TEXT),
              SqlType.TEXT,
              strict,
              call ->
                  joinTexts(
                      call.getList(0).stream()
                          .filter(Objects::nonNull)
                          .map(value -> TextFormat.formatValue(value, element, call.getZone())),
                      call.getText(1)));
      case "unnest/1" ->
          new SqlFunction(
              name, types, element, SqlFunction.Form.SET, call -> call.getList(0).iterator());
      case "generate_subscripts/2" ->
          new SqlFunction(
              name,
              List.of(array, SqlType.INT4),
              SqlType.INT4,
              SqlFunction.Form.SET,
              call ->
                  LongStream.rangeClosed(1, call.getLong(1) == 1 ? call.getList(0).size() : 0)
                      .iterator());
      case "_pg_expandarray/1" ->
          new SqlFunction(
              name,
              List.of(SqlType.INT4_ARRAY),
              SqlType.RECORD,
              SqlFunction.Form.SET,
              call ->
                  IntStream.range(0, call.getList(0).size())
                      .mapToObj(index -> Arrays.asList(call.getList(0).get(index), index + 1L))
                      .iterator());
      case "||/2" ->
          createConcatenation(
              types.stream().map(type -> type == SqlType.UNKNOWN ? array : type).toList());
      default -> null;
    };
  }

  /** A null array counts as empty, and an operand that is not an array as one element. */
  private static SqlFunction createConcatenation(List<SqlType> types) {
    SqlType element =
        findCommonType(
            types.stream().map(type -> type.isArray() ? type.getElementType() : type).toList());
    return createNullable(
        "||",
        types.stream().map(type -> type.isArray() ? element.getArrayType() : element).toList(),
        element.getArrayType(),
        call -> {
          List<@Nullable Object> elements = new ArrayList<>();
          for (int index = 0; index < types.size(); index++) {
            elements.addAll(
                !types.get(index).isArray()
                    ? Collections.singletonList(call.find(index))
                    : call.find(index) == null ? List.of() : call.getList(index));
          }
          Values.checkLength(elements.size());
          return (elements.isEmpty() && call.find(0) == null && call.find(1) == null)
              ? null
              : elements;
        });
  }

  private static String castToText(Arguments call, int index, List<SqlType> types) {
    return (String)
        Casts.castValue(call.get(index), types.get(index), SqlType.TEXT, call.getContext());
  }

  private static String joinArguments(
      Arguments call, List<SqlType> types, int firstIndex, String separator) {
    return joinTexts(
        IntStream.range(firstIndex, call.getCount())
            .filter(index -> call.find(index) != null)
            .mapToObj(
                index -> TextFormat.formatValue(call.get(index), types.get(index), call.getZone())),
        separator);
  }

  static String joinTexts(Stream<String> texts, String separator) {
    StringJoiner result = new StringJoiner(separator);
    texts.forEach(text -> Values.checkLength(result.add(text).length()));
    return result.toString();
  }

  private static String formatArguments(Arguments call, List<SqlType> types) {
    Matcher specifier = FORMAT_SPECIFIER.matcher(castToText(call, 0, types));
    StringBuilder result = new StringBuilder();
    for (int index = 1; specifier.find(); index += specifier.group(1).equals("%") ? 0 : 1) {
      String text =
          index < call.getCount() && call.find(index) != null
              ? TextFormat.formatValue(call.get(index), types.get(index), call.getZone())
              : null;
      specifier.appendReplacement(result, "");
      Values.checkLength(
          result
              .append(
                  switch (index < call.getCount() || specifier.group(1).equals("%")
                      ? specifier.group(1)
                      : "") {
                    case "%" -> "%";
                    case "s" -> Objects.requireNonNullElse(text, "");
                    case "I" -> TextFunctions.quoteName(Objects.requireNonNullElse(text, ""));
                    case "L" -> text == null ? "NULL" : TextFunctions.quoteLiteral(text);
                    default ->
                        throw SqlException.unsupported(
                            "the format specifier " + specifier.group(),
                            "Use %s, %I or %L, with one argument for each.");
                  })
              .length());
    }
    return specifier.appendTail(result).toString();
  }
}
