package com.caravel.adrollup.server.sql;

import com.caravel.adrollup.server.query.RequestBodies;
import com.caravel.adrollup.server.query.ResponseMemory;
import com.caravel.adrollup.sql.catalog.Table;
import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.parse.Command;
import com.caravel.adrollup.sql.parse.CommandParser;
import com.caravel.adrollup.sql.session.Portal;
import com.caravel.adrollup.sql.session.PreparedCommand;
import com.caravel.adrollup.sql.session.SessionSettings;
import com.caravel.adrollup.sql.session.SqlSession;
import com.caravel.adrollup.sql.session.StatementResult;
import com.caravel.adrollup.sql.type.BinaryFormat;
import com.caravel.adrollup.sql.type.SqlType;
import com.caravel.adrollup.sql.type.TextFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the messages of the simple and the extended query protocol, for one session. */
final class MessageHandler implements AutoCloseable {
  private static final int MAX_STATEMENT_COUNT = 2_000;
  private static final long MAX_RETAINED_BYTES = 2L * ClientMessage.MAX_BODY_BYTES;

  /** The plan of a short statement is as large as that many more bytes of text would make it. */
  private static final int STATEMENT_OVERHEAD_BYTES = 500;

  private static final int ROWS_PER_CHECK = 256;

  private record Statement(PreparedCommand command, long byteCount) {}

  private final SqlConnection connection;
  private final MessageWriter writer;
  private final SqlSession session;
  private final Map<String, Statement> statements = new HashMap<>();
  private final Map<String, String> reportedSettings = new HashMap<>();
  private final ResponseMemory.Reservation requestMemory;
  private long statementBytes;

  /** The largest Bind message whose parameters a portal may still hold. */
  private long parameterBytes;

  private boolean skipsToSync;

  MessageHandler(SqlService service, SqlConnection connection, Login login, MessageWriter writer) {
    this.connection = connection;
    this.writer = writer;
    session =
        service.openSession(connection, login.user(), login.settings(), this::deallocateStatement);
    requestMemory = RequestBodies.createReservation(connection.getPrincipal());
  }

  boolean hasPortals() {
    return session.hasPortals();
  }

  /** Reserves the memory of a message beside that of the prepared statements, or throws. */
  void reserveMessage(int byteCount) throws IOException {
    RequestBodies.reserveMemory(requestMemory, statementBytes + parameterBytes + byteCount);
  }

  /** Returns whether the message ran a statement. */
  boolean handleMessage(byte type, ByteBuffer body) throws IOException {
    if (skipsToSync && type != 'S') {
      return false;
    }
    ClientMessage message = ClientMessage.decodeMessage(type, body);
    switch (message) {
      case ClientMessage.Query query -> runQuery(query.text());
      case ClientMessage.Parse parse -> prepareStatement(parse, body.limit());
      case ClientMessage.Bind bind -> {
        parameterBytes =
            bind.portalName().isEmpty()
                ? Math.max(parameterBytes, body.limit())
                : parameterBytes + body.limit();
        bindPortal(bind);
      }
      case ClientMessage.Describe describe -> describe(describe);
      case ClientMessage.Execute execute ->
          sendRows(session.getPortal(execute.portalName()), execute.maxRowCount());
      case ClientMessage.Close close -> {
        if (close.isPortal()) {
          session.closePortal(close.name());
        } else {
          removeStatement(close.name());
        }
        writer.writeMessage('3');
      }
      case ClientMessage.Sync _ -> writeReady();
      case ClientMessage.Flush _ -> writer.flush();
      case ClientMessage.Password _ ->
          throw SqlState.PROTOCOL_VIOLATION.createError("unexpected password message");
    }
    return type == 'Q' || type == 'E';
  }

  /** After an error in the extended protocol, messages are skipped up to the next Sync. */
  void handleError(byte type, SqlException error) throws IOException {
    session.abortCommands();
    writer.writeError(error, false);
    skipsToSync = true;
    if (type == 'Q') {
      writeReady();
    }
    writer.flush();
  }

  /** Reports changed settings, and that the session is ready for a query. */
  void writeReady() throws IOException {
    skipsToSync = false;
    session.finishCommands();
    for (String name : SessionSettings.REPORTED_NAMES) {
      String value = session.getSettings().getValue(name);
      if (!value.equals(reportedSettings.put(name, value))) {
        writer.writeMessage('S', name, value);
      }
    }
    writer.writeMessage(
        'Z',
        (byte)
            switch (session.getState()) {
              case IDLE -> 'I';
              case ACTIVE -> 'T';
              case FAILED -> 'E';
            });
    writer.flush();
    if (!session.hasPortals()) {
      parameterBytes = 0;
      // The next message reserves the prepared statements' memory again.
      if (statementBytes < ClientMessage.MAX_BODY_BYTES / 16) {
        requestMemory.close();
      }
    }
  }

  @Override
  public void close() {
    session.close();
    requestMemory.close();
  }

  private void runQuery(String text) throws IOException {
    for (Command command : CommandParser.parseCommands(text)) {
      Portal portal =
          session.createPortal(
              "", session.prepareCommand(command, List.of()), List.of(), List.of());
      if (portal.getCommand().columns() != null) {
        writer.writeDescription(portal.getCommand().columns(), _ -> false);
      }
      sendRows(portal, 0);
    }
    writeReady();
  }

  private void prepareStatement(ClientMessage.Parse parse, int byteCount) throws IOException {
    removeStatement("");
    if (statements.containsKey(parse.statementName())) {
      throw SqlState.DUPLICATE_PREPARED_STATEMENT.createError(
          "prepared statement \"" + parse.statementName() + "\" already exists");
    }
    if (statements.size() == MAX_STATEMENT_COUNT
        || statementBytes + byteCount > MAX_RETAINED_BYTES) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "a connection may prepare at most %d statements, of %d bytes in all"
              .formatted(MAX_STATEMENT_COUNT, MAX_RETAINED_BYTES),
          "Close unused statements.");
    }
    List<Command> commands = CommandParser.parseCommands(parse.text());
    if (commands.size() > 1) {
      throw SqlState.SYNTAX_ERROR.createError(
          "cannot insert multiple commands into a prepared statement");
    }
    Statement statement =
        new Statement(
            session.prepareCommand(commands.getFirst(), parse.parameterTypes()),
            (long) byteCount + STATEMENT_OVERHEAD_BYTES);
    statements.put(parse.statementName(), statement);
    statementBytes += statement.byteCount();
    writer.writeMessage('1');
  }

  private void bindPortal(ClientMessage.Bind bind) throws IOException {
    PreparedCommand command = getStatement(bind.statementName());
    List<SqlType> types = command.parameterTypes();
    int columnCount = command.columns() == null ? 0 : command.columns().size();
    if (bind.parameters().size() != types.size()
        || (bind.binaryParameters().size() > 1 && bind.binaryParameters().size() != types.size())
        || (bind.binaryColumns().size() > 1 && bind.binaryColumns().size() != columnCount)) {
      throw SqlState.UNDEFINED_PARAMETER.createError(
          "bind message supplies %d parameters and %d result formats, but the statement has %d parameters and %d columns"
              .formatted(
                  bind.parameters().size(),
                  bind.binaryColumns().size(),
                  types.size(),
                  columnCount));
    }
    List<?> values =
        SqlException.translateFailures(
            () ->
                IntStream.range(0, types.size())
                    .mapToObj(
                        index ->
                            bind.parameters()
                                .get(index)
                                .map(
                                    bytes ->
                                        !bind.binaryParameters().isEmpty()
                                                && bind.binaryParameters()
                                                    .get(
                                                        bind.binaryParameters().size() == 1
                                                            ? 0
                                                            : index)
                                            ? BinaryFormat.decodeValue(
                                                bytes, types.get(index), session)
                                            : TextFormat.parseValue(
                                                BinaryFormat.decodeText(bytes),
                                                types.get(index),
                                                session))
                                .orElse(null))
                    .toList());
    var _ = session.createPortal(bind.portalName(), command, values, bind.binaryColumns());
    writer.writeMessage('2');
  }

  private void describe(ClientMessage.Describe describe) throws IOException {
    if (describe.isPortal()) {
      Portal portal = session.getPortal(describe.name());
      writer.writeDescription(portal.getCommand().columns(), portal::isBinary);
    } else {
      PreparedCommand command = getStatement(describe.name());
      writer.writeMessage(
          't',
          Stream.concat(
                  Stream.of((short) command.parameterTypes().size()),
                  command.parameterTypes().stream().map(SqlType::getOid))
              .toArray());
      writer.writeDescription(command.columns(), _ -> false);
    }
  }

  private void sendRows(Portal portal, int maxRowCount) throws IOException {
    connection.startTimer(session.getSettings().getTimeoutMs());
    StatementResult result = portal.getResult();
    for (String notice : session.takeNotices()) {
      writer.writeMessage('N', "SNOTICE", "VNOTICE", "C00000", "M" + notice, "");
    }
    List<Table.Column> columns =
        Objects.requireNonNullElse(portal.getCommand().columns(), List.of());
    long rowCount = 0;
    for (Object[] row = result.readRow(); row != null; row = result.readRow()) {
      writer.writeRow(row, columns, portal::isBinary, session.getZone());
      if (++rowCount == maxRowCount) {
        writer.writeMessage('s');
        return;
      }
      if (rowCount % ROWS_PER_CHECK == 0) {
        connection.checkCancelled();
      }
    }
    if (portal.getCommand().command() instanceof Command.Empty) {
      writer.writeMessage('I');
    } else {
      writer.writeMessage('C', result.getTag(rowCount));
    }
    // An idle transaction would otherwise look like one with an open cursor.
    session.closePortal("");
  }

  private PreparedCommand getStatement(String name) {
    Statement statement = statements.get(name);
    if (statement == null) {
      throw SqlState.INVALID_SQL_STATEMENT_NAME.createError(
          "prepared statement \"" + name + "\" does not exist");
    }
    return statement.command();
  }

  private void deallocateStatement(@Nullable String name) {
    if (name != null) {
      var _ = getStatement(name);
    }
    (name == null ? List.copyOf(statements.keySet()) : List.of(name))
        .forEach(this::removeStatement);
  }

  private void removeStatement(String name) {
    Statement statement = statements.remove(name);
    statementBytes -= statement == null ? 0 : statement.byteCount();
  }
}
