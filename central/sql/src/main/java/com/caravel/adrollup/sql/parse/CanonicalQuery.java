package com.caravel.adrollup.sql.parse;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.type.SqlType;
import com.caravel.adrollup.sql.type.TextFormat;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A query in the form that JSqlParser receives. That parser accepts many dialects, so every name,
 * type and literal is replaced by its index in a table, and only PostgreSQL's keywords remain. No
 * other dialect's syntax can then match, and queries that differ in literals have the same text.
 */
final class CanonicalQuery {
  static final int MAX_NESTING_DEPTH = 64;

  private static final Set<String> KEYWORDS =
      Set.of(
          "select",
          "from",
          "where",
          "group",
          "having",
          "order",
          "limit",
          "offset",
          "fetch",
          "union",
          "intersect",
          "except",
          "all",
          "distinct",
          "on",
          "as",
          "and",
          "or",
          "not",
          "in",
          "is",
          "null",
          "true",
          "false",
          "case",
          "when",
          "then",
          "else",
          "end",
          "between",
          "like",
          "ilike",
          "join",
          "inner",
          "left",
          "right",
          "full",
          "outer",
          "cross",
          "natural",
          "using",
          "lateral",
          "with",
          "asc",
          "desc",
          "window",
          "cast",
          "array",
          "both",
          "leading",
          "trailing",
          "for",
          "only",
          "isnull",
          "notnull",
          "to");
  private static final Set<String> UNSUPPORTED_KEYWORDS =
      Set.of("into", "similar", "tablesample", "symmetric", "overlaps", "variadic", "table");
  private static final Set<String> UNSUPPORTED_PAIRS =
      Set.of(
          "for update",
          "for share",
          "for no",
          "for key",
          "with ties",
          "by distinct",
          "by all",
          "is unknown",
          "exclude current",
          "exclude group",
          "exclude ties",
          "exclude no");
  private static final Set<String> FUNCTIONS_WITHOUT_PARENTHESES =
      Set.of(
          "current_date",
          "current_timestamp",
          "localtimestamp",
          "current_time",
          "localtime",
          "current_user",
          "current_role",
          "session_user",
          "user",
          "current_schema",
          "current_catalog");
  private static final Set<String> SYMBOLS =
      Set.of(
          "(", ")", "[", "]", ",", ".", ":", "+", "-", "*", "/", "%", "^", "||", "&", "|", "=",
          "<>", "<", "<=", ">", ">=", "~", "~*", "!~", "!~*");
  private static final Map<String, String> SYMBOL_SYNONYMS =
      Map.of("!=", "<>", "~~", "like", "!~~", "not like", "~~*", "ilike", "!~~*", "not ilike");

  private final TokenReader reader;
  private final StringBuilder text = new StringBuilder();
  private final TreeMap<Integer, Token> tokensByOffset = new TreeMap<>();
  private final BitSet unusedOperands = new BitSet();
  private final List<Object> operands = new ArrayList<>();

  /** For each open bracket or CASE, whether it is that of a CAST. */
  private final Deque<Boolean> openBrackets = new ArrayDeque<>();

  private Token token = Token.END;
  private Token previous = Token.END;

  /** A type with its modifiers. */
  record TypeName(SqlType type, List<Long> modifiers) {}

  private CanonicalQuery(TokenReader reader) {
    this.reader = reader;
  }

  /** Reads the remaining tokens of {@code reader}. */
  static CanonicalQuery readQuery(TokenReader reader) {
    CanonicalQuery query = new CanonicalQuery(reader);
    while (reader.hasToken()) {
      query.previous = reader.peekToken(-1);
      query.token = reader.readToken();
      query.appendToken();
    }
    return query;
  }

  String getText() {
    return text.toString();
  }

  /**
   * Returns the error for the token at an offset of the canonical text, which the parser refuses.
   */
  SqlException createParseError(int offset) {
    if (offset <= 0 || offset >= text.length()) {
      return Token.END.createSyntaxError();
    }
    Map.Entry<Integer, Token> refused = tokensByOffset.floorEntry(offset);
    Token before = tokensByOffset.floorEntry(Math.max(0, refused.getKey() - 1)).getValue();
    boolean followsOperand =
        before.matches(")", "null", "true", "false")
            || (before.kind() != Token.Kind.SYMBOL && !KEYWORDS.contains(before.text()));
    // PostgreSQL accepts an operator after any operand.
    return followsOperand
            && refused
                .getValue()
                .matches(
                    "is", "in", "=", "<>", "!=", "<", "<=", ">", ">=", "+", "-", "*", "/", "||")
        ? SqlException.unsupported(
            "the operator " + refused.getValue().text() + " in this position",
            "Put its operands and its result in parentheses.")
        : refused.getValue().createSyntaxError();
  }

  /** Throws if the translation has ignored a clause that the parser accepted. */
  void checkTranslated() {
    if (!unusedOperands.isEmpty()) {
      Object operand = operands.get(unusedOperands.nextSetBit(0));
      throw SqlException.unsupported(
          "the clause with "
              + (operand instanceof Syntax.Literal literal ? literal.value() : operand));
    }
  }

  /** Returns the String name, {@link TypeName} or literal for which {@code placeholder} stands. */
  <T> T getOperand(String placeholder, Class<T> type) {
    String digits = placeholder.replace("\"", "");
    Object operand =
        !digits.isEmpty()
                && digits.length() < 9
                && digits.chars().allMatch(Character::isDigit)
                && Integer.parseInt(digits) < operands.size()
            ? operands.get(Integer.parseInt(digits))
            : null;
    if (!type.isInstance(operand)) {
      throw new Token(Token.Kind.WORD, operand == null ? placeholder : operand.toString())
          .createSyntaxError();
    }
    unusedOperands.clear(Integer.parseInt(digits));
    return type.cast(operand);
  }

  private void appendToken() {
    switch (token.kind()) {
      case STRING -> appendLiteral(new Syntax.Literal(token.text(), SqlType.UNKNOWN));
      case NUMBER -> appendLiteral(parseNumber(token.text()));
      case PARAMETER ->
          appendLiteral(new Syntax.Parameter(Integer.parseInt(token.text().substring(1)) - 1));
      case QUOTED_NAME -> appendName(token.text());
      case SYMBOL -> appendSymbol(token.text());
      case WORD -> appendWord(token.text());
    }
  }

  private void appendSymbol(String symbol) {
    if (symbol.equals("::")) {
      appendText(symbol);
      appendName(TypeNames.readType(reader.readToken(), reader));
    } else if (symbol.equals("(") && previous.matches("(", ",", "by") && reader.skipAny(")")) {
      appendName("row");
      appendText("()");
    } else if (symbol.equals("~") && previous.matches("select", "(", ",", "=", "&", "|")) {
      throw SqlException.unsupported("the prefix operator ~", "Write -x - 1.");
    } else if (SYMBOLS.contains(symbol) || SYMBOL_SYNONYMS.containsKey(symbol)) {
      trackNesting();
      appendText(SYMBOL_SYNONYMS.getOrDefault(symbol, symbol));
    } else {
      throw symbol.matches("[{}\\\\]")
          ? token.createSyntaxError()
          : SqlException.unsupported("the operator " + symbol);
    }
  }

  private void appendWord(String word) {
    if (word.equals("pg_catalog")
        && !reader.peekToken(2).matches(".")
        && reader.peekToken(2).matches("(")
        && reader.skipAny(".")) {
      token = reader.readToken();
      appendName(token.text());
    } else if (previous.matches(".")
        || (previous.matches("as") && !token.matches("materialized", "not"))) {
      appendName(word);
    } else if (UNSUPPORTED_KEYWORDS.contains(word)
        || UNSUPPORTED_PAIRS.contains(
            word
                + " "
                + (reader.peekToken(0).kind() == Token.Kind.WORD
                    ? reader.peekToken(0).text()
                    : ""))) {
      throw SqlException.unsupported("the syntax at " + word.toUpperCase(Locale.ROOT));
    } else if (word.equals("over")
        && reader.peekToken(0).matches("(")
        && !reader.peekToken(1).matches(")", "partition", "order", "rows", "range", "groups")) {
      throw SqlException.unsupported(
          "a window that extends a named one", "Write OVER name, or the whole window.");
    } else if (token.matches("current_timestamp", "localtimestamp", "normalize")
        && reader.peekToken(0).matches("(")) {
      throw SqlException.unsupported(word + " with arguments");
    } else if (appendSpecialForm(word)) {
      return;
    } else if (isKeyword(word)) {
      trackNesting();
      appendText(word);
    } else {
      appendName(word);
      if (FUNCTIONS_WITHOUT_PARENTHESES.contains(word) && !reader.peekToken(0).matches("(")) {
        appendText("()");
      }
    }
  }

  /** Appends the canonical form of the construct that starts with {@code word}, if it has one. */
  private boolean appendSpecialForm(String word) {
    if (word.equals("as") && Boolean.TRUE.equals(openBrackets.peek())) {
      appendText(word);
      appendName(TypeNames.readType(reader.readToken(), reader));
    } else if (word.equals("operator") && reader.skipAny("(")) {
      reader.skipSequence("pg_catalog", ".");
      token = reader.readToken();
      appendSymbol(token.text());
      reader.expectToken(")");
    } else if (word.equals("collate")) {
      reader.skipSequence("pg_catalog", ".");
      String collation = reader.readName();
      if (!List.of("default", "C", "POSIX", "ucs_basic").contains(collation)) {
        throw SqlException.unsupported(
            "the collation " + collation, "Strings are in code point order.");
      }
    } else if (word.equals("extract")
        && reader.peekToken(2).matches("from")
        && reader.skipAny("(")) {
      appendName(word);
      token = reader.peekToken(-1);
      appendSymbol("(");
      appendLiteral(new Syntax.Literal(reader.readToken().text(), SqlType.UNKNOWN));
      reader.expectToken("from");
      appendText(",");
    } else if (word.equals("grouping") && reader.skipAny("sets")) {
      appendName("grouping sets");
    } else if (word.equals("at") && reader.skipSequence("time", "zone")) {
      appendText("at time zone");
    } else if (previous.matches("as")
        && (word.equals("materialized")
            ? reader.peekToken(0).matches("(")
            : reader.skipAny("materialized"))) {
      // All references to a common table read the same snapshot, so the hint changes nothing.
      return true;
    } else if (TypeNames.startsTypedLiteral(token, reader)
        && !isKeyword(word)
        && !FUNCTIONS_WITHOUT_PARENTHESES.contains(word)) {
      appendLiteral(TypeNames.readTypedLiteral(token, reader));
    } else {
      return false;
    }
    return true;
  }

  /** Most of PostgreSQL's keywords are also valid names, and only their neighbors tell. */
  private boolean isKeyword(String word) {
    Token next = reader.peekToken(0);
    boolean isCall = next.matches("(");
    return switch (word) {
      case "left", "right", "array" -> !isCall;
      case "all" -> !isCall || previous.matches("union", "intersect", "except", "select", "(");
      case "exists", "values", "substring", "position", "trim" -> isCall;
      case "by" -> previous.matches("group", "order", "partition");
      case "partition" -> next.matches("by");
      case "over" -> previous.matches(")");
      case "filter" -> previous.matches(")") && isCall;
      case "within" -> next.matches("group");
      case "nulls" -> next.matches("first", "last");
      case "first", "last", "next" -> previous.matches("nulls", "fetch");
      case "rows", "range", "groups", "row" ->
          previous.matches("current")
              || next.matches("only")
              || reader.peekToken(-3).matches("offset")
              || next.kind() == Token.Kind.NUMBER
              || next.matches("unbounded", "current")
              || (next.matches("between")
                  && (reader.peekToken(1).matches("unbounded", "current")
                      || reader.peekToken(2).matches("preceding", "following")));
      case "current" -> next.matches("row");
      case "unbounded" -> next.matches("preceding", "following");
      case "preceding", "following" ->
          previous.matches("unbounded") || previous.kind() == Token.Kind.NUMBER;
      case "escape" -> next.kind() == Token.Kind.STRING;
      case "recursive", "ordinality" -> previous.matches("with");
      default -> KEYWORDS.contains(word);
    };
  }

  private void trackNesting() {
    if (token.matches("(", "[", "case")) {
      openBrackets.push(previous.matches("cast"));
    } else if (token.matches(")", "]", "end") && openBrackets.poll() == null) {
      throw token.createSyntaxError();
    }
    if (openBrackets.size() > MAX_NESTING_DEPTH) {
      throw SqlState.STATEMENT_TOO_COMPLEX.createError(
          "the statement is nested more than %d levels deep".formatted(MAX_NESTING_DEPTH));
    }
  }

  private void appendLiteral(Syntax literal) {
    appendText(Integer.toString(operands.size()));
    unusedOperands.set(operands.size());
    operands.add(literal);
  }

  private void appendName(Object name) {
    appendText("\"" + operands.size() + "\"");
    // The schema of a column or function changes nothing.
    unusedOperands.set(operands.size(), !reader.peekToken(0).matches("."));
    operands.add(name);
  }

  private void appendText(String part) {
    tokensByOffset.put(text.length(), token);
    text.append(part).append(' ');
  }

  private static Syntax parseNumber(String digits) {
    BigDecimal value = (BigDecimal) TextFormat.parseNumber(digits, SqlType.NUMERIC);
    int bitCount =
        digits.chars().allMatch(Character::isDigit) ? value.unscaledValue().bitLength() : Long.SIZE;
    return bitCount < Long.SIZE
        ? new Syntax.Literal(
            value.longValue(), bitCount < Integer.SIZE ? SqlType.INT4 : SqlType.INT8)
        : new Syntax.Literal(value, SqlType.NUMERIC);
  }
}
