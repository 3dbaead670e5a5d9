package com.caravel.adrollup.sql.parse;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Divides text into statements and tokens, by PostgreSQL's rules for quotes and comments. */
final class Lexer {
  static final int MAX_TOKEN_COUNT = 100_000;
  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
  private static final Pattern NUMBER =
      Pattern.compile("(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?");
  private static final Pattern DOLLAR_QUOTE = Pattern.compile("\\$(?:[A-Za-z_]\\w*+)?\\$");
  private static final Pattern PARAMETER = Pattern.compile("\\$\\d{1,5}");
  private static final Pattern NUMERIC_ESCAPE =
      Pattern.compile("[0-7]{1,3}|x\\p{XDigit}{1,2}|u\\p{XDigit}{4}|U000\\p{XDigit}{5}");

  private final String text;
  private int offset;

  private Lexer(String text) {
    this.text = text;
  }

  /** Returns the tokens of each statement that is not empty. */
  static List<List<Token>> splitStatements(String text) {
    Lexer lexer = new Lexer(text);
    List<List<Token>> statements = new ArrayList<>(List.of(new ArrayList<>()));
    for (int tokenCount = 0; lexer.skipSpace(); tokenCount++) {
      if (tokenCount == MAX_TOKEN_COUNT) {
        throw SqlState.STATEMENT_TOO_COMPLEX.createError(
            "the statement has more than %d tokens".formatted(MAX_TOKEN_COUNT),
            "Pass a long list as an array: = ANY($1).");
      }
      Token token = lexer.readToken();
      if (token.matches(";")) {
        statements.add(new ArrayList<>());
      } else {
        statements.getLast().add(token);
      }
    }
    statements.removeIf(List::isEmpty);
    return statements;
  }

  /** Skips white space and comments, and returns whether a token follows. */
  private boolean skipSpace() {
    int commentDepth = 0;
    while (offset < text.length()) {
      if (text.startsWith("/*", offset) || (commentDepth > 0 && text.startsWith("*/", offset))) {
        commentDepth += text.charAt(offset) == '/' ? 1 : -1;
        offset += 2;
      } else if (commentDepth > 0 || Character.isWhitespace(text.charAt(offset))) {
        offset++;
      } else if (text.startsWith("--", offset)) {
        while (offset < text.length()
            && text.charAt(offset) != '\n'
            && text.charAt(offset) != '\r') {
          offset++;
        }
      } else {
        return true;
      }
    }
    if (commentDepth > 0) {
      throw SqlState.SYNTAX_ERROR.createError("unterminated /* comment");
    }
    return false;
  }

  private Token readToken() {
    char first = text.charAt(offset);
    if (first == '\'' || first == '"') {
      return new Token(
          first == '"' ? Token.Kind.QUOTED_NAME : Token.Kind.STRING, readQuoted(false));
    }
    if (isWordStart(first)) {
      return readWord();
    }
    if (first == '$') {
      return readDollarToken();
    }
    String number = first == '.' || Character.isDigit(first) ? readMatch(NUMBER) : null;
    if (number != null) {
      if (offset < text.length() && isWordStart(text.charAt(offset))) {
        throw SqlState.SYNTAX_ERROR.createError("trailing junk after numeric literal " + number);
      }
      return new Token(Token.Kind.NUMBER, number);
    }
    int start = offset;
    offset +=
        OPERATOR_CHARACTERS.indexOf(first) >= 0
            ? measureOperator()
            : text.startsWith("::", offset) ? 2 : 1;
    return new Token(Token.Kind.SYMBOL, text.substring(start, offset));
  }

  private Token readWord() {
    StringBuilder word = new StringBuilder();
    for (; offset < text.length(); offset++) {
      char character = text.charAt(offset);
      if (!isWordStart(character) && !Character.isDigit(character) && character != '$') {
        break;
      }
      word.append(character < 0x80 ? Character.toLowerCase(character) : character);
    }
    String name = word.toString();
    if (name.equals("e") && text.startsWith("'", offset)) {
      return new Token(Token.Kind.STRING, readQuoted(true));
    }
    if (name.equals("u") && text.startsWith("&", offset)) {
      throw SqlException.unsupported("a U& literal", "Write the characters in UTF-8.");
    }
    return new Token(Token.Kind.WORD, name);
  }

  private Token readDollarToken() {
    String parameter = readMatch(PARAMETER);
    if (parameter != null) {
      return new Token(Token.Kind.PARAMETER, parameter);
    }
    String quote = readMatch(DOLLAR_QUOTE);
    int end = quote == null ? -1 : text.indexOf(quote, offset);
    if (quote == null || end < 0) {
      throw SqlState.SYNTAX_ERROR.createError("unterminated dollar-quoted string");
    }
    String content = text.substring(offset, end);
    offset = end + quote.length();
    return new Token(Token.Kind.STRING, content);
  }

  /** An operator ends before a comment, and only one with an unusual character ends in a sign. */
  private int measureOperator() {
    int end = offset + 1;
    while (end < text.length()
        && end - offset < 64
        && OPERATOR_CHARACTERS.indexOf(text.charAt(end)) >= 0
        && !text.startsWith("--", end)
        && !text.startsWith("/*", end)) {
      end++;
    }
    if (text.substring(offset, end)
        .chars()
        .allMatch(character -> "+-*/<>=".indexOf(character) >= 0)) {
      while (end > offset + 1 && "+-".indexOf(text.charAt(end - 1)) >= 0) {
        end--;
      }
    }
    return end - offset;
  }

  private String readQuoted(boolean hasEscapes) {
    char quote = text.charAt(offset++);
    StringBuilder content = new StringBuilder();
    while (offset < text.length()) {
      char character = text.charAt(offset++);
      if (character == '\\' && hasEscapes && offset < text.length()) {
        content.appendCodePoint(readEscape());
      } else if (character != quote) {
        content.append(character);
      } else if (offset < text.length() && text.charAt(offset) == quote) {
        content.append(text.charAt(offset++));
      } else {
        return content.toString();
      }
    }
    throw SqlState.SYNTAX_ERROR.createError(
        "unterminated quoted " + (quote == '"' ? "identifier" : "string"));
  }

  private int readEscape() {
    String escape = readMatch(NUMERIC_ESCAPE);
    if (escape == null) {
      char character = text.charAt(offset++);
      int index = "bfnrt".indexOf(character);
      return index < 0 ? character : "\b\f\n\r\t".charAt(index);
    }
    int code =
        Character.isDigit(escape.charAt(0))
            ? Integer.parseInt(escape, 8)
            : Integer.parseInt(escape.substring(1), 16);
    if (code == 0 || (code >= 0x80 && Character.toLowerCase(escape.charAt(0)) != 'u')) {
      throw SqlException.unsupported("the escape \\" + escape, "Write the character in UTF-8.");
    }
    return code;
  }

  private @Nullable String readMatch(Pattern pattern) {
    Matcher matcher = pattern.matcher(text).region(offset, text.length());
    if (!matcher.lookingAt()) {
      return null;
    }
    offset = matcher.end();
    return matcher.group();
  }

  private static boolean isWordStart(char character) {
    return character == '_' || character >= 0x80 || Character.isLetter(character);
  }
}
