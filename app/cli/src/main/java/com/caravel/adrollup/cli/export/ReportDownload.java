package com.caravel.adrollup.cli.export;

import com.caravel.adrollup.cli.query.PartialOption;
import com.caravel.adrollup.cli.query.ProgressPrinter;
import com.caravel.adrollup.cli.query.ReportPrinter;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.client.FileDownload;
import com.caravel.adrollup.client.report.AsyncReport;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * The options and steps for saving an asynchronous report. The file appears only when it is whole.
 */
final class ReportDownload {
  private static final List<String> FORMATS = List.of("csv", "ndjson", "parquet", "xlsx");
  private static final List<String> FORMATS_WITH_COMPLETENESS = List.of("parquet", "xlsx");
  private static final long RETRY_DELAY_MS = 1_000;
  private static final int MAX_ATTEMPTS = 3;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description =
          "A file whose name ends in .csv, .ndjson, .parquet or, for spreadsheets, .xlsx.")
  private Path outputFile;

  @Option(names = "--overwrite", description = "Replace the file if it exists.")
  private boolean overwrite;

  @Mixin private PartialOption partial = new PartialOption();

  void checkOptions() {
    OutputFiles.checkOutput(command, outputFile, overwrite, FORMATS);
  }

  /** Waits for the report and saves it. After a failed transfer it does both again. */
  void downloadReport(ApiClient client, String reportId) throws IOException, InterruptedException {
    AsyncReport report = new AsyncReport(client, reportId);
    for (int attempt = 1; ; attempt++) {
      JsonNode status =
          report.waitUntilSucceeded(new ProgressPrinter(report, command.commandLine().getErr()));
      if (!FORMATS_WITH_COMPLETENESS.contains(getFormat())) {
        partial.checkStatus(status.at("/completeness/status").asText());
      }
      try {
        FileDownload.saveBody(
            client,
            ApiRequest.of(
                "GET",
                "%s/download?format=%s&run_id=%s&allow_partial=%b"
                    .formatted(
                        report.getPath(),
                        getFormat(),
                        status.path("run_id").asText(),
                        partial.allowsPartial())),
            outputFile,
            overwrite);
        printSummary(status);
        return;
      } catch (IOException e) {
        if (attempt == MAX_ATTEMPTS) {
          throw e;
        }
        command
            .commandLine()
            .getErr()
            .println("The download failed and starts again: " + e.getMessage());
        Thread.sleep(attempt * RETRY_DELAY_MS);
      }
    }
  }

  private void printSummary(JsonNode status) {
    PrintWriter output = command.commandLine().getOut();
    output.printf(
        "%s: %s rows%s%n",
        outputFile,
        status.path("row_count"),
        status.path("truncated").asBoolean() ? " (truncated by the limit)" : "");
    ReportPrinter.printSummary(status, output);
    ReportPrinter.printCompleteness(status.path("completeness"), output);
  }

  private String getFormat() {
    return OutputFiles.getExtension(outputFile);
  }
}
