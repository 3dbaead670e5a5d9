package com.caravel.adrollup.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.Main;
import com.caravel.adrollup.model.Json;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/** Runs the report commands against a server whose every answer is partial. */
class ReportCommandsTest {
  private static final String ANSWER =
      """
      {"id": "r", "run_id": "1", "state": "succeeded", "events": [], "next_cursor": null,
       "rows": [{"campaign": 1, "clicks": 0, "previous": {"clicks": 900}}],
       "totals": {"clicks": 0, "previous": {"clicks": 931}},
       "comparison": {"from": "2026-01-01", "to": "2026-02-01",
                      "unmatched": [{"from": "2026-01-31", "to": "2026-02-01", "clicks": 31}]},
       "completeness": {"status": "partial"}}
      """;

  private final HttpServer server;
  private final List<String> paths = new CopyOnWriteArrayList<>();
  private volatile boolean timesOutQueries;

  @TempDir Path directory;

  ReportCommandsTest() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().add("Adrollup-Status", "partial");
          paths.add(exchange.getRequestURI().getPath());
          boolean timesOut = timesOutQueries && paths.getLast().equals("/v1/query");
          String body = timesOut ? "{\"code\": \"query_timeout\"}" : ANSWER;
          exchange.sendResponseHeaders(timesOut ? 503 : 200, 0);
          exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "query --format csv",
        "raw events",
        "report run --output DIRECTORY/a.csv",
        "report run --output DIRECTORY/a.ndjson"
      })
  void formatsWithoutCompletenessNeedAllowPartial(String command) {
    assertThat(runCommand(command)).isOne();
    assertThat(directory).isEmptyDirectory();
    assertThat(runCommand(command + " --allow-partial")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"query", "query --format json", "report run --output DIRECTORY/a.xlsx"})
  void formatsWithCompletenessAcceptAPartialAnswer(String command) {
    assertThat(runCommand(command)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"table,rows", "json,rows", "csv,download"})
  void queryContinuesAsynchronouslyAfterItsTimeout(String format, String expectedRoute) {
    timesOutQueries = true;

    assertThat(runCommand("query --allow-partial --format " + format)).isZero();
    assertThat(paths)
        .containsExactly(
            "/v1/query", "/v1/reports", "/v1/reports/r", "/v1/reports/r/" + expectedRoute);
  }

  @Test
  void tableHasPreviousValuesTotalsAndUnmatchedTimes() throws IOException {
    StringWriter output = new StringWriter();
    ReportPrinter.printReport(Json.MAPPER.readTree(ANSWER), new PrintWriter(output));
    assertThat(output.toString())
        .containsSubsequence("previous_clicks", "900", "totals", "931", "2026-01-31", "31");
  }

  @Test
  void optionsDescribeEveryShape() throws IOException {
    ReportRequestOptions options = new ReportRequestOptions();
    new CommandLine(
            CommandSpec.create().addMixin("report", CommandSpec.forAnnotatedObject(options)))
        .parseArgs(
            ("--from 2026-02-01 --group-by campaign,os --metrics m=clicks-1,n=distinct(device),ctr"
                    + " --subtotals os --subtotals= --limit-per campaign:3 --others"
                    + " --filter hour_of_day:9..17 --filter os$=OS")
                .split(" ", -1));
    String expected =
        """
        {"metrics": [{"name": "m", "formula": "clicks-1"}, {"name": "n", "distinct": "device"}, "ctr"],
         "subtotals": [["os"], []], "limit_per": {"keys": ["campaign"], "limit": 3, "others": true},
         "filters": [{"dimension": "hour_of_day", "op": "between", "values": ["9", "17"]},
                     {"dimension": "os", "op": "ends_with", "values": ["OS"]}]}""";
    assertThat(
            (Object) options.createRequest().retain("metrics", "subtotals", "limit_per", "filters"))
        .isEqualTo(Json.MAPPER.readTree(expected));
  }

  private int runCommand(String command) {
    String arguments =
        command
            + " --from 2026-02-01 --token x --url http://127.0.0.1:"
            + server.getAddress().getPort();
    return Main.runCommand(
        Stream.of(arguments.split(" ", -1))
            .map(argument -> argument.replace("DIRECTORY", directory.toString()))
            .toArray(String[]::new));
  }
}
