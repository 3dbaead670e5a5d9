package com.caravel.adrollup.sql.parse;

import com.caravel.adrollup.sql.error.SqlException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Recognizes the constructs of PostgreSQL that the parser lacks, in a statement that it has
 * refused. Their error is then "not supported" instead of "syntax error".
 */
final class UnsupportedSyntax {

  private static final String TYPE = "(::|as)( [a-z0-9_.]+){1,4}( \\([ N,]{1,9}\\))?";
  private static final String TOKENS = "( [^ ]+){1,40}?";

  /** {@code pattern} matches tokens between spaces, where S is any string, and N any number. */
  private record Construct(Pattern pattern, String name, String hint) {
    Construct(String regex, String name, String hint) {
      this(Pattern.compile(" (" + regex + ") "), name, hint);
    }
  }

  private static final List<Construct> CONSTRUCTS =
      List.of(
          new Construct(
              "\\( N( , N)? \\) S|\\. [a-z0-9_]+ S",
              "this form of a typed literal",
              "Cast a string with ::."),
          new Construct("S second \\(", "this interval qualifier", "Put the unit in the string."),
          new Construct(
              TYPE + " (array|\\[ N \\]|\\[ \\] \\[)",
              "this array type",
              "Write the type with one []."),
          new Construct(
              "select (from|where|union|\\)|END)", "an empty select list", "Select a constant."),
          new Construct("using [<>]", "ORDER BY with USING", "Write ASC or DESC."),
          new Construct(
              "substring \\(" + TOKENS + " for|trim \\(" + TOKENS + " from" + TOKENS + " ,",
              "this form of the arguments",
              "Separate them by commas."),
          new Construct("between asymmetric", "ASYMMETRIC", "Omit it."),
          new Construct("escape [a-z(][a-z0-9_]*", "ESCAPE with an expression", "Write a string."),
          new Construct("[a-z0-9_]+ : =", "a named argument", "Pass the arguments in order."),
          new Construct(
              "[(,] [-+] [-+]|select [-+] [-+]|(isnull|notnull) (isnull|notnull)",
              "this sequence of operators",
              "Add parentheses."),
          new Construct("\\) \\. \\*", "the expansion of a row", "Write the columns."),
          new Construct(
              "rows from \\(|from cast \\(",
              "this item of FROM",
              "Write a subquery or one function."),
          new Construct("using \\(" + TOKENS + " \\) as", "an alias of USING", "Omit it."),
          new Construct("with recursive", "a recursive query", "Use generate_series or a join."),
          new Construct(
              "range( between)?( interval)? S (preceding|following)|and( interval)? S (preceding|following)",
              "RANGE with an offset",
              "Use ROWS or GROUPS."),
          new Construct(
              "(window|\\) ,) [a-z0-9_]+ as \\( [a-z0-9_]+ (\\)|order|rows|range|groups)",
              "a window that extends a named one",
              "Write the whole window."),
          new Construct(
              "[NS)] (left|right|full|inner|cross|natural|join|all|distinct|end|case|cast|both|only|using) (,|from|END)",
              "a keyword as a column's name without AS",
              "Write AS."),
          new Construct(
              "(collation for|xml[a-z]+|treat) \\(",
              "this function",
              "docs/sql.md lists the functions."),
          new Construct("for read only", "FOR READ ONLY", "Omit it."));

  private UnsupportedSyntax() {}

  static Optional<SqlException> findError(List<Token> tokens) {
    String text =
        tokens.stream()
            .map(UnsupportedSyntax::formatToken)
            .collect(Collectors.joining(" ", " ", " END "));
    return CONSTRUCTS.stream()
        .filter(construct -> construct.pattern().matcher(text).find())
        .findFirst()
        .map(construct -> SqlException.unsupported(construct.name(), construct.hint()));
  }

  private static String formatToken(Token token) {
    return switch (token.kind()) {
      case STRING -> "S";
      case NUMBER, PARAMETER -> "N";
      case QUOTED_NAME -> "name";
      case WORD, SYMBOL -> token.text();
    };
  }
}
