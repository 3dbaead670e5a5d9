package com.caravel.adrollup.cli.export;

import com.caravel.adrollup.cli.connection.ConnectionOptions;
import com.caravel.adrollup.cli.query.ReportRequestOptions;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.client.report.AsyncReport;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code report} command. */
@Command(
    name = "report",
    description = "Runs reports that are too large or slow for the query command.")
public final class ReportCommand {
  @Spec private CommandSpec command;

  @Command(
      name = "run",
      description = "Submits a report, waits for it and writes it to a file.",
      sortOptions = false)
  void runReport(
      @Mixin ReportDownload download,
      @Mixin ReportRequestOptions request,
      @Mixin ConnectionOptions connection)
      throws IOException, InterruptedException {
    download.checkOptions();
    try (ApiClient client = connection.createCentralClient()) {
      download.downloadReport(client, sendSubmission(client, request));
    }
  }

  @Command(
      name = "submit",
      description = "Submits a report and prints its id.",
      sortOptions = false)
  void submitReport(@Mixin ReportRequestOptions request, @Mixin ConnectionOptions connection)
      throws IOException, InterruptedException {
    try (ApiClient client = connection.createCentralClient()) {
      command.commandLine().getOut().println(sendSubmission(client, request));
    }
  }

  @Command(name = "status", description = "Prints a report's status as JSON.")
  void printStatus(
      @Parameters(paramLabel = "ID") String reportId, @Mixin ConnectionOptions connection)
      throws IOException, InterruptedException {
    printResponse("GET", reportId, connection);
  }

  @Command(name = "download", description = "Waits for a report and writes it to a file.")
  void downloadReport(
      @Parameters(paramLabel = "ID") String reportId,
      @Mixin ReportDownload download,
      @Mixin ConnectionOptions connection)
      throws IOException, InterruptedException {
    download.checkOptions();
    try (ApiClient client = connection.createCentralClient()) {
      download.downloadReport(client, reportId);
    }
  }

  @Command(name = "cancel", description = "Stops a report and deletes its rows.")
  void cancelReport(
      @Parameters(paramLabel = "ID") String reportId, @Mixin ConnectionOptions connection)
      throws IOException, InterruptedException {
    printResponse("DELETE", reportId, connection);
  }

  private void printResponse(String method, String reportId, ConnectionOptions connection)
      throws IOException, InterruptedException {
    try (ApiClient client = connection.createCentralClient()) {
      ApiRequest request =
          ApiRequest.of(method, new AsyncReport(client, reportId).getPath()).asIdempotent();
      command
          .commandLine()
          .getOut()
          .println(client.sendRequest(request).parseJson().toPrettyString());
    }
  }

  private static String sendSubmission(ApiClient client, ReportRequestOptions request)
      throws IOException, InterruptedException {
    return AsyncReport.submitRequest(client, request.createRequest()).getId();
  }
}
