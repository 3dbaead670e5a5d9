package com.caravel.adrollup.cli.export;

import com.caravel.adrollup.cli.query.PartialOption;
import com.caravel.adrollup.cli.query.ProgressPrinter;
import com.caravel.adrollup.cli.query.ReportPrinter;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.client.report.AsyncReport;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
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
    if (!FORMATS.contains(getFormat())) {
      throw createOutputError("does not end in .csv, .ndjson, .parquet or .xlsx");
    }
    if (!Files.isDirectory(outputFile.resolveSibling("."))) {
      throw createOutputError("is not in an existing directory");
    }
    if (!overwrite && Files.exists(outputFile)) {
      throw createOutputError("exists; add --overwrite to replace it");
    }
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
        saveFile(
            client,
            "%s/download?format=%s&run_id=%s&allow_partial=%b"
                .formatted(
                    report.getPath(),
                    getFormat(),
                    status.path("run_id").asText(),
                    partial.allowsPartial()));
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

  private void saveFile(ApiClient client, String path) throws IOException, InterruptedException {
    Path temporaryFile = outputFile.resolveSibling("." + UUID.randomUUID() + ".part");
    try (InputStream body = client.openStream(ApiRequest.of("GET", path)).body()) {
      Files.copy(body, temporaryFile);
      if (overwrite) {
        Files.move(temporaryFile, outputFile, StandardCopyOption.ATOMIC_MOVE);
      } else {
        Files.move(temporaryFile, outputFile);
      }
    } finally {
      Files.deleteIfExists(temporaryFile);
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
    String name = outputFile.toString();
    return name.substring(name.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT);
  }

  private ParameterException createOutputError(String reason) {
    return new ParameterException(
        command.commandLine(), "--output %s %s".formatted(outputFile, reason));
  }
}
