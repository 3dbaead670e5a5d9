package com.caravel.adrollup.sql.parse;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.type.SqlType;
import com.caravel.adrollup.sql.type.TextFormat;
import java.util.ArrayList;
import java.util.List;

/** Reads type names, and literals such as {@code DATE '2027-01-01'}. */
final class TypeNames {
  private static final String[] INTERVAL_UNITS = {
    "year", "month", "day", "hour", "minute", "second"
  };
  private static final String INTERVAL_HINT = "Put the unit in the string: INTERVAL '90 minutes'.";

  private TypeNames() {}

  /** Reads the type whose first token, {@code first}, has been read. */
  static CanonicalQuery.TypeName readType(Token first, TokenReader reader) {
    Token last =
        first.text().equals("pg_catalog") && reader.skipAny(".") ? reader.readToken() : first;
    if (!last.isName()) {
      throw last.createSyntaxError();
    }
    String name = last.text();
    if (last.matches("double", "character")
        && reader.peekToken(0).matches("precision", "varying")) {
      name += " " + reader.readName();
    }
    List<Long> modifiers = new ArrayList<>();
    if (reader.skipAny("(")) {
      do {
        modifiers.add((Long) TextFormat.parseNumber(reader.readToken().text(), SqlType.INT4));
      } while (reader.skipAny(","));
      reader.expectToken(")");
    }
    if (last.matches("timestamp") && reader.skipSequence("with", "time", "zone")) {
      name = "timestamptz";
    }
    if (last.matches("interval") && reader.peekToken(0).matches(INTERVAL_UNITS)) {
      throw SqlException.unsupported("this interval qualifier", INTERVAL_HINT);
    }
    reader.skipSequence("without", "time", "zone");
    name += reader.skipSequence("[", "]") ? "[]" : "";
    SqlType type = SqlType.findByName(name);
    int maxModifierCount = type == SqlType.NUMERIC ? 2 : type == SqlType.VARCHAR ? 1 : 0;
    // Without quotes, char is the padded type character(1).
    if (type == null
        || type.getCategory() == SqlType.Category.PSEUDO
        || modifiers.size() > maxModifierCount
        || (last.matches("char") && last.equals(first))) {
      throw SqlException.unsupported("the type " + name + (modifiers.isEmpty() ? "" : modifiers));
    }
    return new CanonicalQuery.TypeName(type, modifiers);
  }

  static boolean startsTypedLiteral(Token first, TokenReader reader) {
    int wordCount =
        first.matches("timestamp") && reader.peekToken(0).matches("with", "without")
            ? 3
            : first.matches("double") ? 1 : 0;
    return reader.peekToken(wordCount).kind() == Token.Kind.STRING;
  }

  static Syntax readTypedLiteral(Token first, TokenReader reader) {
    CanonicalQuery.TypeName type = readType(first, reader);
    String text = reader.readToken().text();
    if (type.type() == SqlType.INTERVAL && reader.peekToken(0).matches(INTERVAL_UNITS)) {
      text += " " + reader.readName();
      if (!text.matches("\\s*[+-]?\\d+ \\w+") || reader.peekToken(0).matches("to")) {
        throw SqlException.unsupported("this interval qualifier", INTERVAL_HINT);
      }
    }
    return new Syntax.Cast(
        new Syntax.Literal(text, SqlType.UNKNOWN), type.type(), type.modifiers());
  }
}
