package com.caravel.adrollup.cli.query;

import com.caravel.adrollup.cli.connection.ConnectionOptions;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.client.report.AsyncReport;
import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code query} command. */
@Command(
    name = "query",
    description = "Prints a report and its completeness. A slow one continues asynchronously.",
    sortOptions = false,
    footer =
        "%nExample:%n  adrollup query --data-dir D --from now-7d --group-by day,country --filter device=phone")
public final class QueryCommand implements Callable<Integer> {
  private enum Format {
    TABLE,
    JSON,
    CSV
  }

  @Spec private CommandSpec command;
  @Mixin private ReportRequestOptions report;
  @Mixin private PartialOption partial;
  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--format",
      paramLabel = "table|json|csv",
      description = "Default: table. With csv, completeness goes to standard error.")
  private Format format = Format.TABLE;

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode body = report.createRequest();
    try (ApiClient client = connection.createCentralClient()) {
      try {
        printQuery(client, body);
      } catch (ApiException e) {
        if (!e.isQueryTimeout()) {
          throw e;
        }
        command
            .commandLine()
            .getErr()
            .printf("%s%nContinuing as an asynchronous report.%n", e.getDetail());
        printAsyncReport(client, AsyncReport.submitRequest(client, body));
      }
    }
    return CommandLine.ExitCode.OK;
  }

  private void printQuery(ApiClient client, JsonNode body)
      throws IOException, InterruptedException {
    ApiRequest request =
        ApiRequest.of(
                "POST", partial.allowsPartial() ? "/v1/query?allow_partial=true" : "/v1/query")
            .withJsonBody(body)
            .asIdempotent();
    switch (format) {
      case TABLE ->
          ReportPrinter.printReport(
              client.sendRequest(request).parseJson(), command.commandLine().getOut());
      case JSON -> {
        copyBody(client.openStream(request));
        System.out.println();
      }
      case CSV -> printCsv(client.openStream(request.withHeader("Accept", "text/csv")));
    }
  }

  private void printAsyncReport(ApiClient client, AsyncReport asyncReport)
      throws IOException, InterruptedException {
    ProgressPrinter progress = new ProgressPrinter(asyncReport, command.commandLine().getErr());
    switch (format) {
      case TABLE ->
          ReportPrinter.printReport(asyncReport.readJson(progress), command.commandLine().getOut());
      case JSON -> {
        System.out.write(Json.toBytes(asyncReport.readJson(progress)));
        System.out.println();
      }
      case CSV -> {
        String path =
            "%s/download?format=csv&run_id=%s&allow_partial=%b"
                .formatted(
                    asyncReport.getPath(),
                    asyncReport.waitUntilSucceeded(progress).path("run_id").asText(),
                    partial.allowsPartial());
        printCsv(client.openStream(ApiRequest.of("GET", path)));
      }
    }
  }

  private void printCsv(HttpResponse<InputStream> response) throws IOException {
    try (var _ = response.body()) {
      ReportPrinter.printCompletenessHeaders(response.headers());
      partial.checkStatus(response.headers().firstValue("Adrollup-Status").orElse("partial"));
      copyBody(response);
    }
  }

  private static void copyBody(HttpResponse<InputStream> response) throws IOException {
    try (InputStream body = response.body()) {
      body.transferTo(System.out);
    }
    System.out.flush();
  }
}
