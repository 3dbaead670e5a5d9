package com.caravel.adrollup.cli.billing;

import com.caravel.adrollup.cli.connection.ConnectionOptions;
import com.caravel.adrollup.cli.query.TimeArguments;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.reconcile.RunStatus;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code reconcile} command. */
@Command(
    name = "reconcile",
    description = {
      "Checks site logs, raw rows, rollups and replicas against each other, and repairs them.",
      "It exits with 1 if a check could not be made or a difference remains."
    })
public final class ReconcileCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Spec private CommandSpec command;
  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      defaultValue = "2000-01-01",
      description = "Inclusive start, in UTC: " + TimeArguments.FORMS + ". Default: all events.")
  private String from;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      defaultValue = "now",
      description = "Exclusive end. Default: now.")
  private String to;

  @Option(names = "--full", description = "Also check what is unchanged since an earlier run.")
  private boolean full;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("full", full)
            .put("time_zone", "UTC")
            .put("from", TimeArguments.formatRequestTime(command, from))
            .put("to", TimeArguments.formatRequestTime(command, to));
    RunStatus run;
    try (ApiClient client = connection.createCentralClient()) {
      run =
          waitForRun(
              client,
              client
                  .sendRequest(
                      ApiRequest.of("POST", "/v1/reconciliation")
                          .withJsonBody(request)
                          .asIdempotent())
                  .parseJson()
                  .path("id")
                  .asText());
    }
    PrintWriter output = command.commandLine().getOut();
    run.differences()
        .forEach(difference -> output.println(difference.node() + ": " + difference.detail()));
    run.errors().forEach(output::println);
    output.printf(
        "Differences: %,d%s%n", run.differenceCount(), run.repaired() ? ", all repaired" : "");
    return run.errors().isEmpty() && (run.differenceCount() == 0 || run.repaired())
        ? CommandLine.ExitCode.OK
        : CommandLine.ExitCode.SOFTWARE;
  }

  /** Prints the progress of a run until it finishes. */
  public static RunStatus waitForRun(ApiClient client, String id)
      throws IOException, InterruptedException {
    RunStatus result =
        waitForRun(
            client,
            id,
            run ->
                System.err.printf(
                    "\r%.0f%%: %,d log events and %,d replica rows checked",
                    100 * run.progress(), run.logEventCount(), run.rowCount()));
    System.err.println();
    return result;
  }

  /** Passes the status of a run to listener until it finishes. */
  public static RunStatus waitForRun(ApiClient client, String id, Consumer<RunStatus> listener)
      throws IOException, InterruptedException {
    RunStatus run;
    do {
      Thread.sleep(POLL_INTERVAL);
      JsonNode match =
          client
              .getJson("/v1/reconciliation")
              .path("runs")
              .valueStream()
              .filter(candidate -> candidate.path("id").asText().equals(id))
              .findFirst()
              .orElseThrow(
                  () ->
                      new IOException(
                          "The coordinator of run %s has stopped; run the command again"
                              .formatted(id)));
      run = Json.MAPPER.treeToValue(match, RunStatus.class);
      listener.accept(run);
    } while (run.finishedAt() == null);
    return run;
  }
}
