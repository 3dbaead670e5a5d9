package com.caravel.adrollup.cli.query;

import com.caravel.adrollup.cli.connection.ConnectionOptions;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code adrollup sql}. */
@Command(
    name = "sql",
    description = "Runs an SQL query.",
    sortOptions = false,
    footer =
        "%nExample:%n  adrollup sql --data-dir D \"SELECT country, sum(clicks) FROM events GROUP BY 1\"")
public final class SqlCommand implements Callable<Integer> {
  /** Keeps every digit of a number. */
  private static final ObjectReader READER =
      Json.MAPPER
          .reader()
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private static final int BUFFER_CHARS = 1 << 16;

  private enum Format {
    TABLE,
    JSON,
    CSV
  }

  @Spec private CommandSpec command;
  @Mixin private ConnectionOptions connection;

  @Parameters(
      paramLabel = "SQL",
      arity = "0..1",
      description = "The statement. Default: standard input.")
  private String statement = "-";

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The session's zone. Default: UTC.")
  private String timeZone = "UTC";

  @Option(
      names = "--allow-partial",
      description = "Answer even if a site is delayed, so that events may be missing.")
  private boolean allowsPartial;

  @Option(
      names = "--min-watermark",
      paramLabel = "POSITION",
      description = "Wait briefly for the events up to a log position, such as 'load' prints.")
  private @Nullable String minWatermark;

  @Option(
      names = "--format",
      paramLabel = "table|json|csv",
      description = "Default: table. With table and csv, completeness goes to standard error.")
  private Format format = Format.TABLE;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ObjectNode body =
        Json.MAPPER
            .createObjectNode()
            .put(
                "sql",
                statement.equals("-")
                    ? new String(System.in.readAllBytes(), StandardCharsets.UTF_8)
                    : statement)
            .put("time_zone", timeZone)
            .put("allow_partial", allowsPartial);
    if (minWatermark != null) {
      body.put("min_watermark", minWatermark);
    }
    try (ApiClient client = connection.createCentralClient();
        InputStream answer =
            client
                .openStream(ApiRequest.of("POST", "/v1/sql").withJsonBody(body).asIdempotent())
                .body()) {
      if (format == Format.JSON) {
        answer.transferTo(System.out);
        System.out.println();
      } else {
        printAnswer(READER.createParser(answer), command.commandLine().getOut());
      }
    } catch (ApiException e) {
      if (e.getHint().isEmpty()) {
        throw e;
      }
      throw new IOException(
          "%s%nHint: %s"
              .formatted(
                  e.getMessage(),
                  e.getHint().replace("SET adrollup.allow_partial = on", "pass --allow-partial")),
          e);
    }
    return CommandLine.ExitCode.OK;
  }

  /** CSV is printed while it arrives, and a table once the widths of its columns are known. */
  private void printAnswer(JsonParser parser, PrintWriter output) throws IOException {
    skipToField(parser, "columns");
    List<String> names = new ArrayList<>();
    for (JsonNode column : READER.<JsonNode>readTree(parser)) {
      String name = column.path("name").asText();
      names.add(
          format == Format.TABLE && names.contains(name) ? name + "_" + (names.size() + 1) : name);
    }
    skipToField(parser, "rows");
    if (format == Format.CSV) {
      printCsv(names, parser, output);
    } else {
      printTable(names, parser, output);
    }
    output.flush();
    skipToField(parser, "notices");
    READER
        .<JsonNode>readTree(parser)
        .forEach(notice -> command.commandLine().getErr().println(notice.asText() + "."));
    skipToField(parser, "completeness");
    JsonNode completeness = READER.readTree(parser);
    if (completeness != null && completeness.isObject()) {
      command
          .commandLine()
          .getErr()
          .printf(
              "Status: %s. Watermark: %s.%n",
              completeness.path("status").asText(), completeness.path("watermark").asText());
    }
  }

  private static void skipToField(JsonParser parser, String name) throws IOException {
    while (parser.nextToken() != JsonToken.FIELD_NAME || !name.equals(parser.currentName())) {
      if (parser.currentToken() == null) {
        throw new IOException("The answer has no field '%s'".formatted(name));
      }
    }
    parser.nextToken();
  }

  private static void printTable(List<String> names, JsonParser parser, PrintWriter output)
      throws IOException {
    TextTable table = new TextTable(names);
    JsonNode[] cells = new JsonNode[names.size()];
    while (parser.nextToken() == JsonToken.START_ARRAY) {
      for (int column = 0; parser.nextToken() != JsonToken.END_ARRAY; column++) {
        boolean isNumber = parser.currentToken().isNumeric();
        String text = readCell(parser);
        // A number keeps the digits that the statement gave it.
        cells[column] =
            text == null
                ? NullNode.getInstance()
                : isNumber ? new POJONode(text) : new TextNode(text);
      }
      table.addRow(column -> cells[column]);
    }
    table.printLines(output);
  }

  private static void printCsv(List<String> names, JsonParser parser, PrintWriter output)
      throws IOException {
    StringBuilder text = new StringBuilder();
    for (int column = 0; column < names.size(); column++) {
      appendCsvField(column, names.get(column), text);
    }
    text.append('\n');
    while (parser.nextToken() == JsonToken.START_ARRAY) {
      for (int column = 0; parser.nextToken() != JsonToken.END_ARRAY; column++) {
        appendCsvField(column, readCell(parser), text);
      }
      text.append('\n');
      if (text.length() >= BUFFER_CHARS) {
        output.append(text);
        text.setLength(0);
      }
    }
    output.append(text);
  }

  /** Returns the text of the parser's current value, with an array as JSON, or null. */
  private static @Nullable String readCell(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case VALUE_NULL -> null;
      case VALUE_NUMBER_FLOAT -> parser.getDecimalValue().toPlainString();
      case START_ARRAY -> READER.<JsonNode>readTree(parser).toString();
      default -> parser.getText();
    };
  }

  /** A null is an empty field, and an empty string a quoted one. */
  private static void appendCsvField(int column, @Nullable String value, StringBuilder text) {
    if (column > 0) {
      text.append(',');
    }
    if (value == null) {
      return;
    }
    boolean needsQuotes = value.isEmpty();
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      needsQuotes |= character == ',' || character == '"' || character == '\r' || character == '\n';
    }
    text.append(needsQuotes ? '"' + value.replace("\"", "\"\"") + '"' : value);
  }
}
