package com.caravel.adrollup.cli.query;

import com.caravel.adrollup.cli.connection.ConnectionOptions;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
    if (format == Format.CSV) {
      printCsvLine(names.stream().map(Json.MAPPER.getNodeFactory()::textNode), output);
    }
    ArrayNode table = Json.MAPPER.createArrayNode();
    skipToField(parser, "rows");
    while (parser.nextToken() == JsonToken.START_ARRAY) {
      JsonNode row = READER.readTree(parser);
      if (format == Format.CSV) {
        printCsvLine(row.valueStream(), output);
      } else {
        ObjectNode cells = table.addObject();
        IntStream.range(0, names.size())
            .forEach(
                index ->
                    cells.set(
                        names.get(index),
                        row.get(index).isContainerNode()
                            ? cells.textNode(row.get(index).toString())
                            : row.get(index)));
      }
    }
    if (format == Format.TABLE) {
      TextTable.printRows(table, output);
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

  /** A null is an empty field, and an empty string a quoted one. */
  private static void printCsvLine(Stream<? extends JsonNode> values, PrintWriter output) {
    output
        .append(
            values
                .map(
                    value -> {
                      String text =
                          value.isContainerNode()
                              ? value.toString()
                              : value.isBigDecimal()
                                  ? value.decimalValue().toPlainString()
                                  : value.asText();
                      boolean needsQuotes =
                          text.isEmpty()
                              || text.chars()
                                  .anyMatch(character -> ",\"\r\n".indexOf(character) >= 0);
                      return value.isNull()
                          ? ""
                          : needsQuotes ? '"' + text.replace("\"", "\"\"") + '"' : text;
                    })
                .collect(Collectors.joining(",")))
        .append('\n');
  }
}
