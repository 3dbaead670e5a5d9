package com.caravel.adrollup.sql.function;

import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.type.Values;
import com.google.re2j.Matcher;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Functions on strings. Positions and lengths count code points. */
final class TextFunctions {
  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");
  private static final Set<String> RESERVED_NAMES =
      Set.of(
          "all",
          "and",
          "any",
          "array",
          "as",
          "asc",
          "both",
          "case",
          "cast",
          "check",
          "column",
          "default",
          "desc",
          "distinct",
          "do",
          "else",
          "end",
          "false",
          "for",
          "from",
          "group",
          "having",
          "in",
          "is",
          "join",
          "left",
          "like",
          "limit",
          "not",
          "null",
          "offset",
          "on",
          "only",
          "or",
          "order",
          "right",
          "select",
          "table",
          "then",
          "to",
          "true",
          "union",
          "user",
          "using",
          "when",
          "where",
          "window",
          "with");

  private TextFunctions() {}

  static void register(Functions functions) {
    functions.add(
        "lower(text):text", call -> mapCharacters(call.getText(0), Character::toLowerCase));
    functions.add(
        "upper(text):text", call -> mapCharacters(call.getText(0), Character::toUpperCase));
    functions.add(
        "length(text):int4 char_length(text):int4 character_length(text):int4",
        call -> countCharacters(call.getText(0)));
    functions.add(
        "octet_length(text):int4",
        call -> (long) call.getText(0).getBytes(StandardCharsets.UTF_8).length);
    functions.add(
        "substr(text,int4|text,int4,int4):text substring(text,int4|text,int4,int4):text",
        call -> {
          if (call.getCount() == 3 && call.getLong(2) < 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.createError(
                "negative substring length not allowed");
          }
          return sliceText(
              call.getText(0),
              call.getLong(1) - 1,
              call.getCount() == 3 ? call.getLong(1) - 1 + call.getLong(2) : Long.MAX_VALUE);
        });
    functions.add(
        "left(text,int4):text",
        call ->
            sliceText(
                call.getText(0),
                0,
                call.getLong(1) + (call.getLong(1) < 0 ? countCharacters(call.getText(0)) : 0)));
    functions.add(
        "right(text,int4):text",
        call ->
            sliceText(
                call.getText(0),
                (call.getLong(1) < 0 ? 0 : countCharacters(call.getText(0))) - call.getLong(1),
                Long.MAX_VALUE));
    functions.add("strpos(text,text):int4", call -> findPosition(call.getText(0), call.getText(1)));
    functions.add(
        "position(text,text):int4", call -> findPosition(call.getText(1), call.getText(0)));
    functions.add(
        "starts_with(text,text):bool", call -> call.getText(0).startsWith(call.getText(1)));
    functions.add("btrim(text|text,text):text", call -> trimText(call, true, true));
    functions.add("ltrim(text|text,text):text", call -> trimText(call, true, false));
    functions.add("rtrim(text|text,text):text", call -> trimText(call, false, true));
    functions.add(
        "replace(text,text,text):text",
        call ->
            GenericFunctions.joinTexts(
                splitText(call.getText(0), call.getText(1)).stream(), call.getText(2)));
    functions.add(
        "reverse(text):text", call -> new StringBuilder(call.getText(0)).reverse().toString());
    functions.add("repeat(text,int4):text", call -> repeatText(call.getText(0), call.getLong(1)));
    functions.add(
        "lpad(text,int4|text,int4,text):text",
        call -> createPadding(call) + sliceText(call.getText(0), 0, call.getLong(1)));
    functions.add(
        "rpad(text,int4|text,int4,text):text",
        call -> sliceText(call.getText(0), 0, call.getLong(1)) + createPadding(call));
    functions.add(
        "split_part(text,text,int4):text",
        call -> {
          List<String> parts = splitText(call.getText(0), call.getText(1));
          long index = call.getLong(2) < 0 ? parts.size() + call.getLong(2) : call.getLong(2) - 1;
          if (call.getLong(2) == 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.createError("field position must not be zero");
          }
          return index >= 0 && index < parts.size() ? parts.get((int) index) : "";
        });
    functions.add(
        "string_to_array(text,text):text[]",
        call ->
            call.getText(0).isEmpty() ? List.of() : splitText(call.getText(0), call.getText(1)));
    functions.add("quote_ident(text):text", call -> quoteName(call.getText(0)));
    functions.add("quote_literal(text):text", call -> quoteLiteral(call.getText(0)));
    functions.add(
        "parse_ident(text):text[]",
        call ->
            splitText(call.getText(0), ".").stream()
                .map(String::strip)
                .map(
                    part ->
                        part.startsWith("\"")
                            ? part.replace("\"", "")
                            : part.toLowerCase(Locale.ROOT))
                .toList());
    registerPatterns(functions);
  }

  static String quoteName(String name) {
    return PLAIN_NAME.matcher(name).matches() && !RESERVED_NAMES.contains(name)
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }

  static String quoteLiteral(String text) {
    return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  private static void registerPatterns(Functions functions) {
    functions.add(
        "~~(text,text):bool",
        call -> Patterns.matchesLike(call.getText(0), call.getText(1), call.getContext()));
    functions.add(
        "~~*(text,text):bool",
        call ->
            Patterns.matchesLike(
                mapCharacters(call.getText(0), Character::toLowerCase),
                mapCharacters(call.getText(1), Character::toLowerCase),
                call.getContext()));
    functions.add(
        "like_escape(text,text):text",
        call -> Patterns.convertEscapes(call.getText(0), call.getText(1)));
    for (String operator : List.of("~", "~*", "!~", "!~*")) {
      functions.add(
          operator + "(text,text):bool",
          call ->
              Patterns.createMatcher(call, operator.endsWith("*")).find()
                  != operator.startsWith("!"));
    }
    functions.add(
        "substring(text,text):text",
        call -> {
          Matcher matcher = Patterns.createMatcher(call, false);
          return matcher.find() ? matcher.group(Math.min(1, matcher.groupCount())) : null;
        });
    functions.add(
        "regexp_replace(text,text,text|text,text,text,text):text", Patterns::replaceMatches);
  }

  private static String mapCharacters(String text, IntUnaryOperator mapping) {
    return text.codePoints()
        .map(mapping)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  private static long countCharacters(String text) {
    return text.codePointCount(0, text.length());
  }

  /** Returns the characters of {@code text} that are in [start, end). */
  static String sliceText(String text, long start, long end) {
    int count = (int) countCharacters(text);
    int first = Math.clamp(start, 0, count);
    return text.substring(
        text.offsetByCodePoints(0, first),
        text.offsetByCodePoints(0, Math.clamp(end, first, count)));
  }

  private static long findPosition(String text, String part) {
    int index = text.indexOf(part);
    return index < 0 ? 0 : text.codePointCount(0, index) + 1L;
  }

  private static List<String> splitText(String text, String separator) {
    return separator.isEmpty() ? List.of(text) : List.of(text.split(Pattern.quote(separator), -1));
  }

  private static String repeatText(String text, long count) {
    Values.checkLength(text.length() * count);
    return text.repeat((int) Math.max(0, count));
  }

  private static String createPadding(Arguments call) {
    String fill = call.getText(2, " ");
    long length = call.getLong(1) - countCharacters(call.getText(0));
    return fill.isEmpty()
        ? ""
        : sliceText(repeatText(fill, length / countCharacters(fill) + 1), 0, length);
  }

  private static String trimText(Arguments call, boolean trimsStart, boolean trimsEnd) {
    String text = call.getText(0);
    Set<Integer> characters = call.getText(1, " ").codePoints().boxed().collect(Collectors.toSet());
    int start = 0;
    int end = text.length();
    while (trimsStart && start < end && characters.contains(text.codePointAt(start))) {
      start = text.offsetByCodePoints(start, 1);
    }
    while (trimsEnd && start < end && characters.contains(text.codePointBefore(end))) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end);
  }
}
