package com.caravel.adrollup.server.sql;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.server.auth.Principal;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.server.query.QueryRoutes;
import com.caravel.adrollup.sql.catalog.Table;
import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.parse.Command;
import com.caravel.adrollup.sql.parse.CommandParser;
import com.caravel.adrollup.sql.session.PreparedCommand;
import com.caravel.adrollup.sql.session.SessionSettings;
import com.caravel.adrollup.sql.session.SqlSession;
import com.caravel.adrollup.sql.session.StatementResult;
import com.caravel.adrollup.sql.type.SqlType;
import com.caravel.adrollup.sql.type.TextFormat;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/sql}: runs statements in a new session, and returns the result of the last. */
final class SqlRoute {
  private final SqlService service;

  private record HttpClient(Exchange exchange) implements SqlClient {
    @Override
    public Principal getPrincipal() {
      return exchange.getPrincipal();
    }

    @Override
    public void checkCancelled() {
      try {
        exchange.checkConnected();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public <T> T awaitResult(CompletableFuture<T> future) {
      try {
        return exchange.awaitResult(future);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw SqlState.QUERY_CANCELED.createError("the node is stopping");
      }
    }
  }

  SqlRoute(SqlService service) {
    this.service = service;
  }

  void runStatements(Exchange exchange) throws IOException, InterruptedException {
    RequestValue request = QueryRoutes.readRequest(exchange);
    request.checkFields(
        List.of(
            "sql",
            "parameters",
            "time_zone",
            "allow_partial",
            "min_watermark",
            "integers_as_strings"));
    Map<String, String> settings =
        new HashMap<>(
            Map.of(
                SessionSettings.ALLOW_PARTIAL,
                Boolean.toString(request.getField("allow_partial").asFlag())));
    Map.of("time_zone", SessionSettings.TIME_ZONE, "min_watermark", SessionSettings.MIN_WATERMARK)
        .forEach(
            (field, name) -> {
              if (request.getField(field).isPresent()) {
                settings.put(name, request.getField(field).asText());
              }
            });
    List<Command> commands = CommandParser.parseCommands(request.getField("sql").asText());
    try (SqlSession session =
        service.openSession(
            new HttpClient(exchange), exchange.getPrincipal().subject(), settings, _ -> {})) {
      for (Command command : commands.subList(0, commands.size() - 1)) {
        StatementResult skipped =
            session
                .createPortal("", session.prepareCommand(command, List.of()), List.of(), List.of())
                .getResult();
        // Only the first row is computed, because no client reads the others.
        var _ = skipped.readRow();
      }
      PreparedCommand last = session.prepareCommand(commands.getLast(), List.of());
      StatementResult result =
          session
              .createPortal(
                  "",
                  last,
                  readParameters(request.getField("parameters"), last, session),
                  List.of())
              .getResult();
      boolean quotesIntegers = request.getField("integers_as_strings").asFlag();
      exchange.sendStream(
          200,
          "application/json",
          output ->
              writeResult(
                  output,
                  Objects.requireNonNullElse(last.columns(), List.of()),
                  result,
                  session,
                  quotesIntegers));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static List<Object> readParameters(
      RequestValue list, PreparedCommand command, SqlSession session) {
    List<RequestValue> values = list.isPresent() ? list.mapElements(value -> value) : List.of();
    if (values.size() != command.parameterTypes().size()
        || values.stream().anyMatch(value -> value.node().isContainerNode())) {
      throw list.createMismatchError(
          "a list of %d strings, numbers, booleans or nulls"
              .formatted(command.parameterTypes().size()));
    }
    return SqlException.translateFailures(
        () ->
            IntStream.range(0, values.size())
                .mapToObj(
                    index ->
                        values.get(index).isPresent()
                            ? TextFormat.parseValue(
                                values.get(index).node().asText(),
                                command.parameterTypes().get(index),
                                session)
                            : null)
                .toList());
  }

  private static void writeResult(
      OutputStream output,
      List<Table.Column> columns,
      StatementResult result,
      SqlSession session,
      boolean quotesIntegers)
      throws IOException {
    // A failure must leave the document unfinished, so the generator is not closed.
    JsonGenerator json = Json.MAPPER.createGenerator(output);
    json.writeStartObject();
    json.writeArrayFieldStart("columns");
    for (Table.Column column : columns) {
      json.writeStartObject();
      json.writeStringField("name", column.name());
      json.writeStringField("type", column.type().toString());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeArrayFieldStart("rows");
    for (Object[] row = result.readRow(); row != null; row = result.readRow()) {
      json.writeStartArray();
      for (int index = 0; index < row.length; index++) {
        writeValue(json, row[index], columns.get(index).type(), session.getZone(), quotesIntegers);
      }
      json.writeEndArray();
    }
    json.writeEndArray();
    json.writeFieldName("notices");
    json.writeRawValue(Json.MAPPER.writeValueAsString(session.takeNotices()));
    json.writeFieldName("completeness");
    json.writeRawValue(Json.MAPPER.writeValueAsString(session.getCompleteness()));
    json.writeEndObject();
    json.flush();
  }

  private static void writeValue(
      JsonGenerator json, @Nullable Object value, SqlType type, Zone zone, boolean quotesIntegers)
      throws IOException {
    switch (value) {
      case null -> json.writeNull();
      case Boolean flag -> json.writeBoolean(flag);
      case Long number when !quotesIntegers || type != SqlType.INT8 -> json.writeNumber(number);
      case BigDecimal number when !quotesIntegers -> json.writeNumber(number.toPlainString());
      case Double number -> json.writeNumber(number);
      case Instant time ->
          json.writeString(
              DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                  time.atOffset(zone.rules().getOffset(time))));
      case List<?> elements when type.isArray() -> {
        json.writeStartArray();
        for (Object element : elements) {
          writeValue(json, element, type.getElementType(), zone, quotesIntegers);
        }
        json.writeEndArray();
      }
      default -> json.writeString(TextFormat.formatValue(value, type, zone));
    }
  }
}
