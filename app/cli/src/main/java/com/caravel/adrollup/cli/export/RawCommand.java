package com.caravel.adrollup.cli.export;

import com.caravel.adrollup.cli.connection.ConnectionOptions;
import com.caravel.adrollup.cli.query.PartialOption;
import com.caravel.adrollup.cli.query.ReportPrinter;
import com.caravel.adrollup.cli.query.SelectionOptions;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.report.ReportClient;
import com.caravel.adrollup.client.report.ReportCompleteness;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code raw} command. */
@Command(
    name = "raw",
    sortOptions = false,
    description =
        "Prints raw events, conflicts, revisions or repeated ids as NDJSON, and their completeness to standard error. With --output, it saves events in bulk as Parquet.")
public final class RawCommand implements Callable<Integer> {
  private static final List<String> KINDS =
      List.of("events", "conflicts", "revisions", "repeated-ids");

  @Spec private CommandSpec command;

  @Parameters(paramLabel = "events|conflicts|revisions|repeated-ids", description = "What to list.")
  private String kind;

  @Option(names = "--event-id", paramLabel = "ID", description = "Only events with this id.")
  private @Nullable String eventId;

  @Option(names = "--type", paramLabel = "TYPE", description = "An event type, such as click.")
  private @Nullable String type;

  @Option(names = "--include-void", description = "Also list voided events.")
  private boolean includeVoid;

  @Option(names = "--include-retired", description = "Also show the values of retired fields.")
  private boolean includeRetired;

  @Option(names = "--limit", paramLabel = "N", description = "Maximum number of items.")
  private @Nullable Integer limit;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description =
          "Save all matching events of one snapshot in a file whose name ends in .parquet.")
  private @Nullable Path outputFile;

  @Option(names = "--overwrite", description = "Replace the --output file if it exists.")
  private boolean overwrite;

  @Mixin private SelectionOptions selection;
  @Mixin private PartialOption partial;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!KINDS.contains(kind)) {
      throw new CommandLine.ParameterException(
          command.commandLine(), "Unknown kind '%s': expected one of %s".formatted(kind, KINDS));
    }
    if (outputFile != null) {
      if (!kind.equals("events") || limit != null) {
        throw new CommandLine.ParameterException(
            command.commandLine(), "--output needs the kind 'events', and no --limit");
      }
      OutputFiles.checkOutput(command, outputFile, overwrite, List.of("parquet"));
    }
    ObjectNode request = selection.createRequest();
    if (eventId != null) {
      request.put("event_id", eventId);
    }
    if (type != null) {
      request.put("type", type);
    }
    if (limit != null) {
      request.put("limit", limit);
    }
    if (includeRetired) {
      request.put("include_retired", true);
    }
    if (includeVoid) {
      request.put("include_void", true);
    }
    try (ApiClient client = connection.createCentralClient()) {
      if (outputFile == null) {
        printPages(client, kind.replace('-', '_'), request);
      } else {
        ReportCompleteness completeness =
            new ReportClient(client).exportEvents(request, outputFile);
        command
            .commandLine()
            .getOut()
            .printf(
                "%s: %d bytes%nstatus: %s, watermark: %s%s%n",
                outputFile,
                Files.size(outputFile),
                completeness.status().name().toLowerCase(Locale.ROOT),
                Objects.toString(completeness.watermark(), "none"),
                completeness.hasDataLoss() ? ", with declared data loss" : "");
      }
    }
    return CommandLine.ExitCode.OK;
  }

  private void printPages(ApiClient client, String listName, ObjectNode request)
      throws IOException, InterruptedException {
    PrintWriter errorOutput = command.commandLine().getErr();
    long remainingCount = request.path("limit").asLong(Long.MAX_VALUE);
    String lastStatus = "";
    RawPages pages = new RawPages(client, listName, request);
    do {
      RawPages.LinePage page = pages.fetchNextLines(remainingCount);
      if (!page.completeness().path("status").asText().equals(lastStatus)) {
        lastStatus = page.completeness().path("status").asText();
        ReportPrinter.printCompleteness(page.completeness(), errorOutput);
        partial.checkStatus(lastStatus);
      }
      page.lines().writeTo(System.out);
      if (System.out.checkError()) {
        throw new IOException("Cannot write the whole list to standard output");
      }
      remainingCount -= page.itemCount();
    } while (remainingCount > 0 && pages.hasNextPage());
    if (pages.hasNextPage()) {
      errorOutput.println("The list is truncated by the limit.");
    }
  }
}
