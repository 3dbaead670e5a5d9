package com.caravel.adrollup.sql.parse;

import org.jspecify.annotations.Nullable;

/** One parsed statement. */
public sealed interface Command {
  /** A statement without tokens. */
  record Empty() implements Command {}

  record Query(QuerySyntax query) implements Command {}

  /** Runs {@code query}, and returns the requests that it made instead of its rows. */
  record Explain(QuerySyntax query) implements Command {}

  record Begin() implements Command {}

  record EndTransaction(boolean isCommit) implements Command {}

  record Savepoint(String name) implements Command {}

  record EndSavepoint(String name, boolean isRollback) implements Command {}

  /** SET, or with a null {@code value} a return to the default. RESET ALL has the name "all". */
  record Assign(String tag, String name, @Nullable String value, boolean isLocal)
      implements Command {}

  record Show(String name) implements Command {}

  record DiscardAll() implements Command {}

  /** Deletes a prepared statement, or with a null {@code name} all of them. */
  record Deallocate(@Nullable String name) implements Command {}

  record DeclareCursor(String name, QuerySyntax query, boolean isHeld) implements Command {}

  /** FETCH, or MOVE if it {@code discardsRows}. */
  record Fetch(String cursorName, long rowCount, boolean discardsRows) implements Command {}

  /** Closes a cursor, or with a null {@code name} all of them. */
  record CloseCursor(@Nullable String name) implements Command {}

  /** A statement that has no effect here, such as one that selects READ COMMITTED. */
  record NoOperation(String tag) implements Command {}
}
