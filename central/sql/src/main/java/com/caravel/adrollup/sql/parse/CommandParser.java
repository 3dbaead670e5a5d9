package com.caravel.adrollup.sql.parse;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.type.SqlType;
import com.caravel.adrollup.sql.type.TextFormat;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** Parses statements. JSqlParser parses queries; the session's commands are read here. */
public final class CommandParser {
  public static final int MAX_STATEMENT_CHARS = 1 << 20;

  private final TokenReader reader;

  private CommandParser(List<Token> tokens) {
    reader = new TokenReader(tokens);
  }

  /** Parses the statements of {@code text}. The result has at least one command. */
  public static List<Command> parseCommands(String text) {
    if (text.length() > MAX_STATEMENT_CHARS) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "the statement has %d characters, and the limit is %d"
              .formatted(text.length(), MAX_STATEMENT_CHARS));
    }
    List<Command> commands =
        SqlException.translateFailures(
            () -> Lexer.splitStatements(text).stream().map(CommandParser::parseStatement).toList());
    return commands.isEmpty() ? List.of(new Command.Empty()) : commands;
  }

  private static Command parseStatement(List<Token> tokens) {
    try {
      return new CommandParser(tokens).parseWhole();
    } catch (SqlException e) {
      throw e.getState() == SqlState.SYNTAX_ERROR
          ? UnsupportedSyntax.findError(tokens).orElse(e)
          : e;
    }
  }

  private Command parseWhole() {
    Command command =
        reader.peekToken(0).matches("select", "with", "values", "(")
            ? new Command.Query(parseQuery())
            : parseCommand(reader.readToken());
    reader.expectEnd();
    return command;
  }

  private Command parseCommand(Token first) {
    return switch (first.kind() == Token.Kind.WORD ? first.text() : "") {
      case "begin", "start" -> {
        reader.skipAny("work", "transaction");
        skipTransactionModes();
        yield new Command.Begin();
      }
      case "commit", "end", "rollback", "abort" -> {
        reader.skipAny("work", "transaction");
        yield first.matches("rollback") && reader.skipAny("to")
            ? parseSavepointEnd(true)
            : new Command.EndTransaction(first.matches("commit", "end"));
      }
      case "savepoint" -> new Command.Savepoint(reader.readName());
      case "release" -> parseSavepointEnd(false);
      case "set" -> parseSet();
      case "reset" -> new Command.Assign("RESET", readSettingName(), null, false);
      case "show" -> new Command.Show(readSettingName());
      case "discard" ->
          reader.readName().equals("all")
              ? new Command.DiscardAll()
              : new Command.NoOperation("DISCARD");
      case "deallocate" -> {
        reader.skipAny("prepare");
        yield new Command.Deallocate(reader.skipAny("all") ? null : reader.readName());
      }
      case "unlisten" -> {
        reader.readToken();
        yield new Command.NoOperation("UNLISTEN");
      }
      case "declare" -> parseDeclare();
      case "fetch", "move" -> parseFetch(first.matches("move"));
      case "close" -> new Command.CloseCursor(reader.skipAny("all") ? null : reader.readName());
      case "explain" -> {
        if (!reader.skipAny("analyze") && !reader.skipSequence("(", "analyze", ")")) {
          throw SqlException.unsupported(
              "this form of EXPLAIN",
              "Use EXPLAIN ANALYZE, which runs the query and lists its reports.");
        }
        yield new Command.Explain(parseQuery());
      }
      case "insert",
          "update",
          "delete",
          "merge",
          "truncate",
          "create",
          "alter",
          "drop",
          "grant",
          "revoke",
          "comment",
          "refresh" ->
          throw SqlState.READ_ONLY_SQL_TRANSACTION.createError(
              "cannot execute %s in a read-only transaction"
                  .formatted(first.text().toUpperCase(Locale.ROOT)),
              "SQL is read-only. Send events and corrections over HTTP.");
      case "copy" ->
          throw SqlException.unsupported(
              "COPY", "Run the SELECT itself, for example with psql --csv.");
      case "prepare",
          "execute",
          "table",
          "call",
          "do",
          "listen",
          "notify",
          "lock",
          "vacuum",
          "analyze",
          "checkpoint",
          "cluster",
          "reindex",
          "load" ->
          throw SqlException.unsupported("the statement " + first.text().toUpperCase(Locale.ROOT));
      default -> throw first.createSyntaxError();
    };
  }

  private QuerySyntax parseQuery() {
    return QueryTranslator.parseQuery(CanonicalQuery.readQuery(reader));
  }

  private Command parseSavepointEnd(boolean isRollback) {
    reader.skipAny("savepoint");
    return new Command.EndSavepoint(reader.readName(), isRollback);
  }

  private void skipTransactionModes() {
    while (reader.hasToken()) {
      if (reader.skipSequence("isolation", "level")) {
        checkIsolationLevel(
            reader.skipAny("read") ? "read " + reader.readName() : reader.readName());
      } else if (!reader.skipAny(",", "read", "only", "write", "not", "deferrable")) {
        throw reader.readToken().createSyntaxError();
      }
    }
  }

  /** Throws unless {@code level} permits each statement of a transaction its own snapshot. */
  public static void checkIsolationLevel(String level) {
    if (!level.equalsIgnoreCase("read committed") && !level.equalsIgnoreCase("read uncommitted")) {
      throw SqlException.unsupported(
          "an isolation level above READ COMMITTED",
          "Each statement reads its own snapshot. Combine queries that must agree with WITH or UNION ALL.");
    }
  }

  private Command parseSet() {
    if (reader.skipAny("transaction")
        || reader.skipSequence("session", "characteristics", "as", "transaction")) {
      skipTransactionModes();
      return new Command.NoOperation("SET");
    }
    boolean isLocal = reader.skipAny("local");
    reader.skipAny("session");
    String name = readSettingName();
    reader.skipAny("to", "=");
    if (reader.skipAny("default", "local")) {
      return new Command.Assign("SET", name, null, isLocal);
    }
    StringJoiner value = new StringJoiner(", ");
    do {
      String sign = reader.peekToken(0).matches("-", "+") ? reader.readToken().text() : "";
      value.add(sign + reader.readToken().text());
    } while (reader.skipAny(","));
    return new Command.Assign("SET", name, value.toString(), isLocal);
  }

  private String readSettingName() {
    if (reader.skipSequence("time", "zone")) {
      return "timezone";
    }
    if (reader.skipSequence("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    if (reader.skipAny("names")) {
      return "client_encoding";
    }
    String name = reader.readName();
    return (reader.skipAny(".") ? name + "." + reader.readName() : name).toLowerCase(Locale.ROOT);
  }

  private Command parseDeclare() {
    String name = reader.readName();
    reader.skipAny("insensitive", "asensitive");
    reader.skipSequence("no", "scroll");
    if (reader.peekToken(0).matches("scroll", "binary")) {
      throw SqlException.unsupported("a SCROLL or BINARY cursor", "Declare a NO SCROLL cursor.");
    }
    reader.expectToken("cursor");
    boolean isHeld = reader.skipSequence("with", "hold");
    reader.skipSequence("without", "hold");
    reader.expectToken("for");
    return new Command.DeclareCursor(name, parseQuery(), isHeld);
  }

  private Command parseFetch(boolean discardsRows) {
    if (reader
        .peekToken(0)
        .matches("prior", "first", "last", "absolute", "relative", "backward", "-")) {
      throw SqlException.unsupported("this direction of FETCH", "A cursor moves only forward.");
    }
    reader.skipAny("forward", "next");
    long rowCount =
        reader.skipAny("all")
            ? Long.MAX_VALUE
            : reader.peekToken(0).kind() == Token.Kind.NUMBER
                ? (Long) TextFormat.parseNumber(reader.readToken().text(), SqlType.INT8)
                : 1;
    if (rowCount == 0) {
      throw SqlException.unsupported("FETCH 0", "A cursor moves only forward.");
    }
    reader.skipAny("from", "in");
    return new Command.Fetch(reader.readName(), rowCount, discardsRows);
  }
}
