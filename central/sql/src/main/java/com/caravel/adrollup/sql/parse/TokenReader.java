package com.caravel.adrollup.sql.parse;

import java.util.List;

/** A position in the tokens of one statement. */
final class TokenReader {
  private final List<Token> tokens;
  private int position;

  TokenReader(List<Token> tokens) {
    this.tokens = tokens;
  }

  /** Returns the token at {@code distance} from the next one, or {@link Token#END}. */
  Token peekToken(int distance) {
    int index = position + distance;
    return index >= 0 && index < tokens.size() ? tokens.get(index) : Token.END;
  }

  boolean hasToken() {
    return position < tokens.size();
  }

  Token readToken() {
    if (!hasToken()) {
      throw Token.END.createSyntaxError();
    }
    return tokens.get(position++);
  }

  /** Skips the sequence of keywords or symbols {@code texts} if it is next. */
  boolean skipSequence(String... texts) {
    for (int index = 0; index < texts.length; index++) {
      if (!peekToken(index).matches(texts[index])) {
        return false;
      }
    }
    position += texts.length;
    return true;
  }

  /** Skips the next token if it is one of {@code texts}. */
  boolean skipAny(String... texts) {
    boolean isMatch = peekToken(0).matches(texts);
    position += isMatch ? 1 : 0;
    return isMatch;
  }

  void expectToken(String text) {
    if (!skipAny(text)) {
      throw peekToken(0).createSyntaxError();
    }
  }

  void expectEnd() {
    if (hasToken()) {
      throw peekToken(0).createSyntaxError();
    }
  }

  String readName() {
    if (!peekToken(0).isName()) {
      throw peekToken(0).createSyntaxError();
    }
    return readToken().text();
  }
}
