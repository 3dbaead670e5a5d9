package com.caravel.adrollup.cli.export;

import com.caravel.adrollup.cli.connection.ConnectionOptions;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.LogPosition;
import com.caravel.adrollup.model.coverage.PositionCodec;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code changes} command. */
@Command(
    name = "changes",
    sortOptions = false,
    description =
        "Prints, as one JSON object, the advertisers and UTC hours whose figures may have changed since a cursor. Fetch them with its min_watermark, and then keep its cursor.")
public final class ChangesCommand implements Callable<Integer> {

  @Option(
      names = "--cursor",
      paramLabel = "CURSOR",
      description =
          "The cursor of the previous output. Without it, only the current cursor is printed.")
  private @Nullable String cursor;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException, InterruptedException {

    try (ApiClient client = connection.createCentralClient()) {
      printAllPages(client, Json.MAPPER.createGenerator(System.out));
    }
    return CommandLine.ExitCode.OK;
  }

  /** The cursor comes last, so an interrupted output has none. */
  private void printAllPages(ApiClient client, JsonGenerator json)
      throws IOException, InterruptedException {
    ObjectWriter writer =
        Json.MAPPER.writer().without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);
    Set<Long> purgedAdvertisers = new TreeSet<>();
    LogPosition position = LogPosition.EMPTY;
    ObjectNode page;
    String query =
        cursor == null
            ? ""
            : "?cursor=" + URLEncoder.encode(cursor.strip(), StandardCharsets.UTF_8);
    json.writeStartObject();
    json.writeArrayFieldStart("changes");
    do {
      page = (ObjectNode) client.getJson("/v1/changes" + query);
      query = "?cursor=" + page.required("cursor").asText();
      for (JsonNode change : page.remove("changes")) {
        writer.writeValue(json, change);
      }
      page.required("purged_advertisers").forEach(id -> purgedAdvertisers.add(id.asLong()));
      position =
          position.union(PositionCodec.decodePosition(page.required("min_watermark").asText()));
    } while (page.required("has_more").asBoolean());
    json.writeEndArray();
    page.putPOJO("purged_advertisers", purgedAdvertisers)
        .put("min_watermark", PositionCodec.encodePosition(position));
    for (Map.Entry<String, JsonNode> field : page.properties()) {
      json.writeObjectField(field.getKey(), field.getValue());
    }
    json.writeEndObject();
    json.writeRaw('\n');
    json.flush();
  }
}
