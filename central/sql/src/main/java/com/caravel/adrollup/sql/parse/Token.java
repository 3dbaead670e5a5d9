package com.caravel.adrollup.sql.parse;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import java.util.Arrays;

/**
 * A lexical element of a statement.
 *
 * @param text a word in lower case, or the content of a string or quoted name
 */
record Token(Kind kind, String text) {
  static final Token END = new Token(Kind.SYMBOL, "");

  enum Kind {
    WORD,
    QUOTED_NAME,
    STRING,
    NUMBER,
    PARAMETER,
    SYMBOL
  }

  /** Returns whether this is one of the keywords or symbols {@code texts}. */
  boolean matches(String... texts) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && Arrays.asList(texts).contains(text);
  }

  boolean isName() {
    return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
  }

  SqlException createSyntaxError() {
    return SqlState.SYNTAX_ERROR.createError(
        equals(END) ? "syntax error at end of input" : "syntax error at or near \"" + text + "\"",
        "docs/sql.md lists the supported syntax.");
  }
}
