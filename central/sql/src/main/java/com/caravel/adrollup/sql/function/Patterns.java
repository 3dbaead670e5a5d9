package com.caravel.adrollup.sql.function;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.type.Values;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.Objects;

/**
 * LIKE and regular expressions. Matching counts its steps, so that a timeout can stop it; a
 * backtracking engine such as the JDK's can run for years without reading a character.
 */
final class Patterns {
  private static final int MAX_REGEX_SIZE = 20_000;

  /** The constructs that RE2 lacks, or to which it gives another meaning than PostgreSQL. */
  private static final Pattern UNPORTABLE_REGEX =
      Pattern.compile(
          "\\[[.=]|\\[:[<>]:|\\(\\?[^:]|[*+?}]\\?|(?:^|[^\\\\])(?:\\\\\\\\)*\\\\[0-9a-ce-mo-qu-vx-zB-CE-RT-VX-Z]|^\\*\\*\\*");

  private static final Pattern REPETITION = Pattern.compile("(\\))?\\{(?:\\d*,)?(\\d{1,9}),?\\}");

  private record RegexKey(String regex, boolean ignoresCase) {}

  private static final Cache<RegexKey, Pattern> COMPILED =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(100).build();

  private record CountedText(String text, FunctionContext context) implements CharSequence {
    @Override
    public char charAt(int index) {
      context.countStep();
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }

  private Patterns() {}

  static boolean matchesLike(String text, String pattern, FunctionContext context) {
    int textIndex = 0;
    int patternIndex = 0;
    int retryTextIndex = -1;
    int retryPatternIndex = 0;
    while (textIndex < text.length()) {
      context.countStep();
      int symbol = patternIndex < pattern.length() ? pattern.charAt(patternIndex) : -1;
      int literalIndex = symbol == '\\' ? patternIndex + 1 : patternIndex;
      if (symbol == '%') {
        retryPatternIndex = ++patternIndex;
        retryTextIndex = textIndex;
      } else if (symbol == '\\' && literalIndex == pattern.length()) {
        throw SqlState.INVALID_PARAMETER_VALUE.createError(
            "LIKE pattern must not end with escape character");
      } else if (symbol == '_'
          || (symbol >= 0 && pattern.charAt(literalIndex) == text.charAt(textIndex))) {
        textIndex = symbol == '_' ? text.offsetByCodePoints(textIndex, 1) : textIndex + 1;
        patternIndex = literalIndex + 1;
      } else if (retryTextIndex < 0) {
        return false;
      } else {
        retryTextIndex = text.offsetByCodePoints(retryTextIndex, 1);
        textIndex = retryTextIndex;
        patternIndex = retryPatternIndex;
      }
    }
    return pattern.chars().skip(patternIndex).allMatch(symbol -> symbol == '%');
  }

  /** Returns the LIKE {@code pattern} with a backslash as its escape character. */
  static String convertEscapes(String pattern, String escape) {
    if (escape.length() > 1) {
      throw SqlState.INVALID_PARAMETER_VALUE.createError(
          "invalid escape string", "It must be empty or one character.");
    }
    StringBuilder result = new StringBuilder();
    boolean isEscaped = false;
    for (int index = 0; index < pattern.length(); index++) {
      char symbol = pattern.charAt(index);
      boolean isEscape = !isEscaped && escape.indexOf(symbol) == 0;
      result
          .append(isEscape || (symbol == '\\' && !isEscaped) ? "\\" : "")
          .append(isEscape ? "" : symbol);
      isEscaped = isEscape;
    }
    return result.toString();
  }

  /** Returns a matcher of the second argument on the first. */
  static Matcher createMatcher(Arguments call, boolean ignoresCase) {
    return COMPILED
        .get(new RegexKey(call.getText(1), ignoresCase), Patterns::compileRegex)
        .matcher(new CountedText(call.getText(0), call.getContext()));
  }

  static String replaceMatches(Arguments call) {
    String flags = call.getText(3, "");
    if (!flags.matches("[gi]*")) {
      throw SqlException.unsupported("the regular expression flags " + flags);
    }
    Matcher matcher = createMatcher(call, flags.contains("i"));
    String template = call.getText(2);
    StringBuilder result = new StringBuilder();
    for (boolean isFirst = true;
        (isFirst || flags.contains("g")) && matcher.find();
        isFirst = false) {
      matcher.appendReplacement(result, "");
      for (int index = 0; index < template.length(); index++) {
        int group =
            template.charAt(index) == '\\' && index + 1 < template.length()
                ? "&123456789\\".indexOf(template.charAt(index + 1))
                : -1;
        result.append(
            group < 0 || group > 9
                ? template.charAt(index)
                : group > matcher.groupCount()
                    ? ""
                    : Objects.requireNonNullElse(matcher.group(group), ""));
        index += group < 0 ? 0 : 1;
        call.getContext().countStep();
        Values.checkLength(result.length());
      }
    }
    return matcher.appendTail(result).toString();
  }

  private static Pattern compileRegex(RegexKey key) {
    if (estimateProgramSize(key.regex()) > MAX_REGEX_SIZE
        || UNPORTABLE_REGEX.matcher(key.regex()).find()) {
      throw SqlException.unsupported(
          "this regular expression",
          "Shorten it, and use no lookaround, back reference or non-greedy quantifier. The classes are \\d, \\s, \\w and [[:name:]].");
    }
    try {
      return Pattern.compile(
          key.regex(),
          Pattern.DOTALL
              | Pattern.LONGEST_MATCH
              | (key.ignoresCase() ? Pattern.CASE_INSENSITIVE : 0));
    } catch (PatternSyntaxException e) {
      throw SqlState.INVALID_REGULAR_EXPRESSION.createError(
          "invalid regular expression: " + e.getDescription());
    }
  }

  /** A counted repetition copies its operand. That of a group can be everything before it. */
  private static double estimateProgramSize(String regex) {
    double size = regex.length();
    for (Matcher repetition = REPETITION.matcher(regex);
        size <= MAX_REGEX_SIZE && repetition.find(); ) {
      int count = Math.max(1, Integer.parseInt(repetition.group(2)));
      size = repetition.group(1) == null ? size + count : size * count;
    }
    return size;
  }
}
