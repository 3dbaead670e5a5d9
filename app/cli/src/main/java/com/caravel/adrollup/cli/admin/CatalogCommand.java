package com.caravel.adrollup.cli.admin;

import com.caravel.adrollup.cli.connection.ConnectionOptions;
import com.caravel.adrollup.cli.query.TimeArguments;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code catalog} commands. */
@Command(name = "catalog", description = "Manages advertisers' names, currencies and time zones.")
public final class CatalogCommand {
  @Spec private CommandSpec command;

  @Command(name = "upload", description = "Replaces the entries of the advertisers in a JSON file.")
  void uploadEntries(
      @Mixin ConnectionOptions connection,
      @Option(
              names = "--currency-from",
              paramLabel = "TIME",
              description =
                  "Allows a change or removal of a currency for events from this time on. A date is in each advertiser's stored zone.")
          @Nullable String currencyFrom,
      @Option(
              names = "--relabel-unbilled",
              description =
                  "Corrects a wrong currency: the unbilled amounts since the last --currency-from take the new one, unconverted.")
          boolean relabelUnbilled,
      @Parameters(paramLabel = "FILE") Path file)
      throws IOException, InterruptedException {
    String path = "/v1/catalog?relabel_unbilled=" + relabelUnbilled;
    if (currencyFrom != null) {
      path +=
          "&currency_from="
              + URLEncoder.encode(
                  TimeArguments.formatRequestTime(command, currencyFrom), StandardCharsets.UTF_8);
    }
    try (ApiClient client = connection.createCentralClient()) {
      ApiRequest request =
          ApiRequest.of("POST", path)
              .withBody("application/json", Files.readAllBytes(file))
              .asIdempotent();
      command
          .commandLine()
          .getOut()
          .println("Stored entries: " + client.sendRequest(request).parseJson().path("stored"));
    }
  }

  @Command(
      name = "show",
      description = "Prints one advertiser's entry, or all entries in the form that upload reads.")
  void printEntries(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "ADVERTISER", arity = "0..1") @Nullable Long advertiser)
      throws IOException, InterruptedException {
    try (ApiClient client = connection.createCentralClient()) {
      JsonNode document =
          advertiser == null
              ? fetchAllEntries(client)
              : client.getJson("/v1/catalog/" + advertiser);
      command.commandLine().getOut().println(document.toPrettyString());
    }
  }

  /** The list route omits the names of ads, so an upload of its response would erase them. */
  private static JsonNode fetchAllEntries(ApiClient client)
      throws IOException, InterruptedException {
    ArrayNode entries = Json.MAPPER.createArrayNode();
    for (JsonNode summary : client.getJson("/v1/catalog").path("advertisers")) {
      entries.add(client.getJson("/v1/catalog/" + summary.path("id").asText()));
    }
    return Json.MAPPER.createObjectNode().set("advertisers", entries);
  }
}
