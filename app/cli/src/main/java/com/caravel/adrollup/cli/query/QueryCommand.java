package com.caravel.adrollup.cli.query;

import com.caravel.adrollup.cli.ConnectionOptions;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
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
    description = "Prints a report and its completeness.",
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
    ApiRequest request =
        ApiRequest.of(
                "POST", partial.allowsPartial() ? "/v1/query?allow_partial=true" : "/v1/query")
            .withJsonBody(report.createRequest())
            .asIdempotent();
    try (ApiClient client = connection.createCentralClient()) {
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
    return CommandLine.ExitCode.OK;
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
