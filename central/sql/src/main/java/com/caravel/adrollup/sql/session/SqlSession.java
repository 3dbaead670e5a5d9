package com.caravel.adrollup.sql.session;

import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.sql.bind.QueryBinder;
import com.caravel.adrollup.sql.catalog.Table;
import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.parse.Command;
import com.caravel.adrollup.sql.parse.QuerySyntax;
import com.caravel.adrollup.sql.plan.BoundQuery;
import com.caravel.adrollup.sql.type.ConversionContext;
import com.caravel.adrollup.sql.type.ObjectReference;
import com.caravel.adrollup.sql.type.SqlType;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The state of one connection: settings, prepared statements, portals and the transaction. Nothing
 * is ever written, so a transaction only scopes those. Not thread-safe.
 */
public final class SqlSession implements ConversionContext, AutoCloseable {
  private static final int MAX_PORTAL_COUNT = 32;
  private static final int MAX_SAVEPOINT_COUNT = 100;

  /** The state that the protocol reports after each command. */
  public enum TransactionState {
    IDLE,
    ACTIVE,
    FAILED
  }

  private record Savepoint(String name, SessionSettings settings) {}

  private final SessionHost host;
  private final Map<String, Portal> portals = new HashMap<>();
  private final Deque<Savepoint> savepoints = new ArrayDeque<>();
  private final Consumer<@Nullable String> deallocateAction;
  private final SessionSettings initialSettings = new SessionSettings();
  private final Set<String> notices = new LinkedHashSet<>();
  private SessionSettings settings;

  /** The settings after a commit, which lack those of SET LOCAL, and after a rollback. */
  private SessionSettings committedSettings;

  private SessionSettings rollbackSettings;
  private TransactionState state = TransactionState.IDLE;
  private @Nullable Instant transactionTime;
  private @Nullable Completeness completeness;

  /** {@code deallocateAction} deletes the prepared statement of a name, or all for null. */
  public SqlSession(
      SessionHost host,
      Map<String, String> initialValues,
      Consumer<@Nullable String> deallocateAction) {
    this.host = host;
    this.deallocateAction = deallocateAction;
    initialValues.forEach(
        (name, value) ->
            SqlException.translateFailures(
                () -> {
                  initialSettings.setValue(name, value);
                  return value;
                }));
    settings = initialSettings;
    committedSettings = initialSettings;
    rollbackSettings = initialSettings;
  }

  /** Resolves the names and types of {@code command}. */
  public PreparedCommand prepareCommand(Command command, List<SqlType> parameterTypes) {
    checkNotFailed(command);
    QuerySyntax syntax =
        switch (command) {
          case Command.Query query -> query.query();
          case Command.Explain explain -> explain.query();
          case Command.DeclareCursor cursor -> cursor.query();
          default -> null;
        };
    BoundQuery query =
        syntax == null
            ? null
            : SqlException.translateFailures(
                () -> QueryBinder.bindStatement(syntax, parameterTypes, host.getCatalog()));
    List<Table.Column> columns =
        switch (command) {
          case Command.Query _ -> Objects.requireNonNull(query).columns();
          case Command.Explain _ -> createTextColumns("QUERY PLAN");
          case Command.Show show ->
              show.name().equals("all")
                  ? createTextColumns("name", "setting")
                  : createTextColumns(SessionSettings.getName(show.name()));
          case Command.Fetch fetch ->
              fetch.discardsRows() ? null : getPortal(fetch.cursorName()).getCommand().columns();
          default -> null;
        };
    return new PreparedCommand(
        command, query, query == null ? parameterTypes : query.parameterTypes(), columns);
  }

  /** Creates a portal. That with the empty {@code name} replaces its predecessor. */
  public Portal createPortal(
      String name, PreparedCommand command, List<?> parameters, List<Boolean> binaryFlags) {
    if (parameters.size() != command.parameterTypes().size()) {
      throw SqlState.UNDEFINED_PARAMETER.createError(
          "the statement has %d parameters, but %d values were supplied"
              .formatted(command.parameterTypes().size(), parameters.size()));
    }
    return addPortal(
        name,
        new Portal(
            command,
            () -> SqlException.translateFailures(() -> runCommand(command, parameters)),
            binaryFlags,
            false));
  }

  public Portal getPortal(String name) {
    Portal portal = portals.get(name);
    if (portal == null) {
      throw SqlState.INVALID_CURSOR_NAME.createError("cursor \"" + name + "\" does not exist");
    }
    return portal;
  }

  public void closePortal(String name) {
    Optional.ofNullable(portals.remove(name)).ifPresent(Portal::close);
  }

  public boolean hasPortals() {
    return !portals.isEmpty();
  }

  /** Ends the implicit transaction of the commands since the last call, unless BEGIN has run. */
  public void finishCommands() {
    if (state == TransactionState.IDLE) {
      endTransaction(true);
    }
  }

  /** Fails the transaction after an error. A failed portal must not continue, so all are closed. */
  public void abortCommands() {
    close();
    notices.clear();
    if (state == TransactionState.IDLE) {
      endTransaction(false);
    } else {
      state = TransactionState.FAILED;
    }
  }

  public TransactionState getState() {
    return state;
  }

  public SessionSettings getSettings() {
    return settings;
  }

  /** Returns the completeness of the last statement that read events, or null. */
  public @Nullable Completeness getCompleteness() {
    return completeness;
  }

  @Override
  public Zone getZone() {
    return settings.getZone();
  }

  @Override
  public Instant getTransactionTime() {
    if (transactionTime == null) {
      transactionTime = host.getTime();
    }
    return transactionTime;
  }

  @Override
  public ObjectReference resolveObject(SqlType type, Object oidOrName) {
    return host.getCatalog().resolveObject(type, oidOrName);
  }

  /** Closes all portals. */
  @Override
  public void close() {
    List.copyOf(portals.keySet()).forEach(this::closePortal);
  }

  /** Returns and removes the remarks on the answers since the last call. */
  public List<String> takeNotices() {
    List<String> taken = List.copyOf(notices);
    notices.clear();
    return taken;
  }

  void addNotice(String message) {
    notices.add(message);
  }

  void setCompleteness(Completeness newCompleteness) {
    completeness = newCompleteness;
  }

  /** Copies the settings, because savepoints and the transaction refer to the earlier ones. */
  void changeSetting(String name, String value, boolean isLocal) {
    settings = settings.createCopy();
    settings.setValue(name, value);
    if (!isLocal) {
      committedSettings = committedSettings.createCopy();
      committedSettings.setValue(name, value);
    }
  }

  private StatementResult runCommand(PreparedCommand prepared, List<?> parameters) {
    checkNotFailed(prepared.command());
    Function<Boolean, RunningQuery> starter =
        recordsRequests ->
            new RunningQuery(this, host, recordsRequests)
                .start(Objects.requireNonNull(prepared.query()), parameters);
    return switch (prepared.command()) {
      case Command.Query _ -> starter.apply(false);
      case Command.Explain _ -> {
        try (RunningQuery query = starter.apply(true)) {
          while (query.readRow() != null) {
            query.countStep();
          }
          yield StatementResult.of("EXPLAIN", query.listRequests());
        }
      }
      case Command.Show show ->
          StatementResult.of(
              "SHOW",
              !show.name().equals("all")
                  ? List.<Object[]>of(new Object[] {settings.getValue(show.name())})
                  : settings.getValues().entrySet().stream()
                      .map(entry -> new Object[] {entry.getKey(), entry.getValue()})
                      .toList());
      case Command.DeclareCursor cursor -> {
        checkInTransaction(cursor.isHeld(), "DECLARE CURSOR");
        PreparedCommand query =
            new PreparedCommand(
                new Command.Query(cursor.query()),
                prepared.query(),
                List.of(),
                Objects.requireNonNull(prepared.query()).columns());
        var _ =
            addPortal(
                    cursor.name(),
                    new Portal(query, () -> starter.apply(false), List.of(), cursor.isHeld()))
                .getResult();
        yield StatementResult.of("DECLARE CURSOR", List.of());
      }
      case Command.Fetch fetch -> fetchRows(fetch);
      default -> StatementResult.of(changeState(prepared.command()), List.of());
    };
  }

  /** Runs a command without rows, and returns its tag. */
  private String changeState(Command command) {
    return switch (command) {
      case Command.Begin _ -> {
        state = TransactionState.ACTIVE;
        var _ = getTransactionTime();
        yield "BEGIN";
      }
      case Command.EndTransaction end -> {
        boolean commits = end.isCommit() && state != TransactionState.FAILED;
        endTransaction(commits);
        yield commits ? "COMMIT" : "ROLLBACK";
      }
      case Command.Savepoint savepoint -> {
        checkInTransaction(false, "SAVEPOINT");
        checkCount(savepoints.size(), MAX_SAVEPOINT_COUNT, "savepoints");
        savepoints.push(new Savepoint(savepoint.name(), settings));
        yield "SAVEPOINT";
      }
      case Command.EndSavepoint end -> {
        endSavepoint(end);
        yield end.isRollback() ? "ROLLBACK" : "RELEASE";
      }
      case Command.Assign assignment -> {
        for (String name :
            assignment.name().equals("all")
                ? initialSettings.getValues().keySet()
                : Set.of(assignment.name())) {
          changeSetting(
              name,
              Objects.requireNonNullElse(assignment.value(), initialSettings.getValue(name)),
              assignment.isLocal());
        }
        yield assignment.tag();
      }
      case Command.DiscardAll _ -> {
        close();
        deallocateAction.accept(null);
        settings = initialSettings;
        committedSettings = initialSettings;
        completeness = null;
        yield "DISCARD ALL";
      }
      case Command.Deallocate deallocate -> {
        deallocateAction.accept(deallocate.name());
        yield deallocate.name() == null ? "DEALLOCATE ALL" : "DEALLOCATE";
      }
      case Command.CloseCursor cursor -> {
        if (cursor.name() == null) {
          close();
        } else {
          getPortal(cursor.name()).close();
          closePortal(cursor.name());
        }
        yield "CLOSE CURSOR";
      }
      case Command.NoOperation ignored -> ignored.tag();
      default -> "";
    };
  }

  private StatementResult fetchRows(Command.Fetch fetch) {
    Portal cursor = getPortal(fetch.cursorName());
    if (!(cursor.getCommand().command() instanceof Command.Query)) {
      throw SqlState.INVALID_CURSOR_NAME.createError(
          "portal \"" + fetch.cursorName() + "\" is not a cursor");
    }
    StatementResult rows = cursor.getResult();
    if (fetch.discardsRows()) {
      long movedCount = 0;
      while (movedCount < fetch.rowCount() && rows.readRow() != null) {
        movedCount++;
      }
      return StatementResult.of("MOVE " + movedCount, List.of());
    }
    return new StatementResult() {
      private long readCount;

      @Override
      public Object @Nullable [] readRow() {
        return readCount++ < fetch.rowCount() ? rows.readRow() : null;
      }

      @Override
      public String getTag(long rowCount) {
        return "FETCH " + rowCount;
      }
    };
  }

  private void endSavepoint(Command.EndSavepoint end) {
    if (savepoints.stream().noneMatch(savepoint -> savepoint.name().equals(end.name()))) {
      throw SqlState.UNDEFINED_OBJECT.createError(
          "savepoint \"" + end.name() + "\" does not exist");
    }
    while (!savepoints.getFirst().name().equals(end.name())) {
      savepoints.pop();
    }
    if (end.isRollback()) {
      settings = savepoints.getFirst().settings();
      committedSettings = settings;
      state = TransactionState.ACTIVE;
    } else {
      savepoints.pop();
    }
  }

  private void endTransaction(boolean commits) {
    portals.entrySet().stream()
        .filter(entry -> !entry.getValue().isHeld())
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::closePortal);
    settings = commits ? committedSettings : rollbackSettings;
    committedSettings = settings;
    rollbackSettings = settings;
    savepoints.clear();
    state = TransactionState.IDLE;
    transactionTime = null;
  }

  private Portal addPortal(String name, Portal portal) {
    closePortal("");
    if (portals.containsKey(name)) {
      throw SqlState.DUPLICATE_CURSOR.createError("cursor \"" + name + "\" already exists");
    }
    checkCount(portals.size(), MAX_PORTAL_COUNT, "cursors");
    portals.put(name, portal);
    return portal;
  }

  private void checkNotFailed(Command command) {
    if (state == TransactionState.FAILED
        && !(command instanceof Command.EndTransaction
            || command instanceof Command.Empty
            || (command instanceof Command.EndSavepoint end && end.isRollback()))) {
      throw SqlState.IN_FAILED_SQL_TRANSACTION.createError(
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  private void checkInTransaction(boolean isExempt, String commandName) {
    if (state == TransactionState.IDLE && !isExempt) {
      throw SqlState.NO_ACTIVE_SQL_TRANSACTION.createError(
          commandName + " can only be used in transaction blocks");
    }
  }

  private static void checkCount(int count, int maxCount, String description) {
    if (count >= maxCount) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "a connection may have at most %d %s".formatted(maxCount, description));
    }
  }

  private static List<Table.Column> createTextColumns(String... names) {
    return Arrays.stream(names).map(name -> new Table.Column(name, SqlType.TEXT)).toList();
  }
}
